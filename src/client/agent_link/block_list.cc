#include "client/agent_link/block_list.h"

#include <bit>

namespace tenure::agent {
namespace {

// A number is written in base 32, lowest digit first. Neither alphabet needs escaping in JSON.
constexpr unsigned kBase = 32;
constexpr char kDigit = '0';
constexpr char kLastDigit = ']';

void put(std::string& text, uint64_t number) {
  for (; number >= kBase; number /= kBase) text += static_cast<char>(kDigit + number % kBase);
  text += static_cast<char>(kLastDigit + number);
}

bool take(std::string_view& text, uint64_t& number) {
  number = 0;
  for (uint64_t weight = 1; !text.empty() && weight <= 2 * kEndOfPoolBlocks; weight *= kBase) {
    const bool last = text.front() >= kLastDigit;
    const auto digit = static_cast<unsigned>(text.front() - (last ? kLastDigit : kDigit));
    if (digit >= kBase) return false;
    text.remove_prefix(1);
    number += digit * weight;
    if (last) return true;
  }
  return false;
}

}  // namespace

std::string BlockList::text() const {
  std::string text;
  PoolBlock listed = 0;
  Run run;
  const auto end_run = [&] {
    if (run.count == 0) return;
    put(text, 2 * (run.first - listed) + (run.count > 1 ? 1 : 0));
    if (run.count > 1) put(text, run.count);
    listed = run.first + run.count;
  };
  for (size_t index = 0; index < bits_.size(); ++index) {
    for (uint64_t bits = bits_[index]; bits != 0; bits &= bits - 1) {
      const PoolBlock block = first_ + index * 64 + std::countr_zero(bits);
      if (block != run.first + run.count) {
        end_run();
        run = {block, 0};
      }
      ++run.count;
    }
  }
  end_run();
  return text;
}

bool BlockList::parse(std::string_view text, std::vector<Run>& runs) {
  for (PoolBlock listed = 0; !text.empty();) {
    uint64_t step = 0;
    uint64_t count = 1;
    if (!take(text, step) || (step % 2 != 0 && !take(text, count))) return false;
    runs.push_back({listed + step / 2, count});
    listed += step / 2 + count;
  }
  return true;
}

}  // namespace tenure::agent
