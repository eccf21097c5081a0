#include "describe.h"

#include <fmt/format.h>

namespace tenure::sim {
namespace {

constexpr size_t kMostListed = 8;

std::string place_of(const Layout& layout, Address address) {
  std::string place = fmt::format("block {}+{}", raw(block_at(address)), raw(address) % kBlockBytes);
  layout.with_region_at(address, [&](std::string_view name, const auto& region) {
    const uint64_t index = region.index_of(address);
    const uint64_t rest = raw(address) - raw(region.at(index));
    place = fmt::format("{}[{}]{}", name, index, rest == 0 ? "" : fmt::format("+{}", rest));
  });
  return place;
}

std::string value_at(const Layout& layout, Address address, uint64_t bits) {
  return layout.table.contains(address) ? describe(Word(bits)) : fmt::format("{:x}", bits);
}

template <typename Item, typename Describe>
std::string list(ByteView bytes, Describe describe_one) {
  const std::vector<Item> items = read_all<Item>(bytes);
  std::string text;
  for (size_t index = 0; index < std::min(items.size(), kMostListed); ++index) {
    text += (index == 0 ? " " : ", ") + describe_one(items[index]);
  }
  return items.size() > kMostListed ? fmt::format("{}, ... ({})", text, items.size()) : text;
}

std::string arguments(const Layout& layout, Op op, ByteView request) {
  const auto range = [&](const Range& one) {
    return fmt::format("{} x{}", place_of(layout, one.address), one.length);
  };
  switch (op) {
    case Op::kLoad:
      return list<Range>(request, range);
    case Op::kStore:
      return list<Range>(request.first(sizeof(Range)), range);
    case Op::kCas:
      return (is_chain(request) ? " chain" : "") + list<Cas>(entries_of(request), [&](const Cas& cas) {
               return fmt::format("{} {}->{}", place_of(layout, cas.address),
                                  value_at(layout, cas.address, cas.expect),
                                  value_at(layout, cas.address, cas.desired));
             });
    case Op::kAttach:
      return fmt::format(" after inc {}", raw(read_as<Attach>(request).expect.number()));
    case Op::kFence: {
      const auto fence = read_as<Fence>(request);
      return fmt::format(" head {} inc {} for {}", raw(fence.head), raw(fence.incarnation),
                         name_of(fence.cause));
    }
    case Op::kOpenSlot:
    case Op::kFenceSlot: {
      const auto command = read_as<SlotCommand>(request);
      return fmt::format(" slot {} epoch {}", raw(command.slot), raw(command.epoch));
    }
    default:
      return "";
  }
}

}  // namespace

std::string describe(const Identity& identity) {
  if (identity.role == Role::kManager) return fmt::format("manager {}", raw(identity.head));
  std::string agent = fmt::format("head {} inc {}", raw(identity.head), raw(identity.incarnation));
  if (identity.role == Role::kAgent) return agent;
  return fmt::format("{} slot {} epoch {}", agent, raw(identity.slot), raw(identity.epoch));
}

std::string describe(Word word) {
  const Owner owner = word.owner();
  if (word.is_free()) return fmt::format("free:g{}", word.generation());
  const std::string slot =
      owner.state() == BlockState::kOffered ? "offered" : fmt::format("s{}", raw(owner.slot()));
  return fmt::format("h{}i{}{}:g{}", raw(owner.head()), owner.incarnation_bits(), slot, word.generation());
}

std::string describe(const Layout& layout, Op op, ByteView request, const ReplyView& reply) {
  std::string text =
      fmt::format("{}{}: {}", name_of(op), arguments(layout, op, request), name_of(reply.status));
  if (op != Op::kCas) return text;
  return text + list<Miss>(reply.payload, [&](const Miss& miss) {
           const Address address = read_as<Cas>(entries_of(request), miss.index).address;
           return fmt::format("[{}] {} saw {}", miss.index, name_of(miss.status),
                              value_at(layout, address, miss.seen));
         });
}

}  // namespace tenure::sim
