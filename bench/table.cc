#include "bench/table.h"

#include <fmt/core.h>

#include <fstream>

namespace tenure::bench {

std::vector<Owner> read_owners(net::Loop& loop, control::Operator& pool, size_t devices) {
  std::vector<Owner> owners;
  for (size_t device = 0; device < devices; ++device) {
    const control::Loaded<Word> table = loop.run(pool.table(static_cast<DeviceIndex>(device)));
    if (!table.ok()) {
      throw std::runtime_error(
          fmt::format("cannot read the table of device {}: {}", device, explain(table.status)));
    }
    for (const Word word : table.records) owners.push_back(word.owner());
  }
  return owners;
}

void write_map(const std::filesystem::path& file, std::span<const Owner> owners) {
  std::ofstream out(file);
  out << "first_block,blocks,head,slot\n";
  for (size_t first = 0, end = 0; first < owners.size(); first = end) {
    const Owner owner = owners[first];
    while (end < owners.size() && owners[end] == owner) ++end;
    if (owner != Owner()) {
      out << fmt::format("{},{},{},{}\n", first, end - first, raw(owner.head()), raw(owner.slot()));
    }
  }
  if (!out.flush()) throw_errno("cannot write " + file.string());
}

}  // namespace tenure::bench
