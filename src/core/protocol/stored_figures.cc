#include "core/protocol/stored_figures.h"

namespace tenure {
namespace {

// Whole words, without the counts of devices that the pool lacks.
constexpr size_t wide_bytes(size_t devices) {
  return offsetof(Figures, free) + (devices + 1) / 2 * sizeof(uint64_t);
}
static_assert(wide_bytes(kFirstDevices + 1) > sizeof(NarrowFigures));

template <typename To, typename From>
To converted(const From& from) {
  To to;
  const auto fields = [](auto& each) {
    return std::tie(each.polled, each.most_reserved, each.leave, each.move, each.placed, each.kept,
                    each.quota, each.flags, each.marked, each.counted, each.place, each.cause, each.shares);
  };
  fields(to) = fields(from);
  std::copy_n(from.free.begin(), kFirstDevices, to.free.begin());
  return to;
}

}  // namespace

Range figures_range(const Layout& layout, Head head, size_t devices) {
  if (devices <= kFirstDevices) return {layout.figures.at(raw(head)), sizeof(NarrowFigures)};
  return {layout.wide_figures.at(raw(head)), wide_bytes(devices)};
}

Bytes encode_figures(const Figures& figures, size_t devices) {
  if (devices <= kFirstDevices) return copy_of(bytes_of(converted<NarrowFigures>(figures)));
  return copy_of(bytes_of(figures).first(wide_bytes(devices)));
}

Figures decode_figures(ByteView bytes) {
  if (bytes.size() == sizeof(NarrowFigures)) return converted<Figures>(read_as<NarrowFigures>(bytes));
  Figures figures;
  std::ranges::copy(bytes.first(std::min(bytes.size(), sizeof figures)), room_of(figures).begin());
  return figures;
}

}  // namespace tenure
