#include "daemons/monitor/scan.h"

#include "control/pool/table_scan.h"

namespace tenure::monitor {

Task<Status> scan_table(control::ManagerPort& port, Visit visit) {
  BlockCount next = 0;
  const auto pass_empty = [&](BlockCount end) {
    if (end > next) visit(port.site.first_block + next, end - next, {});
  };
  const control::StretchVisitor pass_on = [&](const control::TableStretch& words) {
    pass_empty(raw(words.first));
    visit(port.site.first_block + raw(words.first), words.size(), read_all<Word>(words.bytes));
    next = raw(words.first) + words.size();
  };
  const Status status = co_await control::scan_table(port.reader, port.layout, pass_on);
  if (status == Status::kOk) pass_empty(port.layout.blocks);
  co_return status;
}

bool is_stale(Owner owner, const control::Heads& heads) {
  return raw(owner.head()) < heads.records.size() &&
         standing_of(owner, heads.records[raw(owner.head())].tenancy) != Standing::kLive;
}

}  // namespace tenure::monitor
