#include "client/cache/steward.h"

namespace tenure::cache {
namespace {

constexpr Duration kPeriod = 400ms;
constexpr Duration kLongestPeriod = 4s;
constexpr Duration kPeriodForEach = 50us;  // stake that it loads
constexpr Duration kReportLasts = 3s;
constexpr Duration kAskAgainAfter = 500ms;  // perhaps of another device
constexpr Duration kShortestGap = 1ms;
// For so long sets wait for another host to make room, and then they do without for a while.
constexpr Duration kPatience = 250ms;
constexpr Duration kRest = 1s;
// One part in so many of a limit. Lesser falls, as when values are replaced, wait for the next period.
constexpr uint64_t kSteepFall = 16;

}  // namespace

void Steward::expire_before_serving(const Worker& worker, const Index& index,
                                    std::span<const EntryRef> values, std::set<uint64_t> eras) {
  using library::GrantReader;
  const auto answer = std::make_shared<std::promise<std::vector<RulesRecord>>>();
  std::future<std::vector<RulesRecord>> records = answer->get_future();
  GrantReader::exchange_stakes(worker, {.eras = std::move(eras)}, [answer](GrantReader::Rulings rulings) {
    answer->set_value(std::move(rulings.records).value_or(std::vector<RulesRecord>()));
  });
  if (records.wait_for(kRest) != std::future_status::ready) return;
  std::map<NamespaceId, Instant> oldest;
  for (const RulesRecord& record : records.get()) {
    if (const std::optional<Duration> age = record.rules.greatest_age())
      oldest[NamespaceId{record.id}] = Instant::clock::now() - *age;
  }
  for (const EntryRef value : values) {
    const auto found = oldest.find(index.entry(value.id()).space);
    if (found != oldest.end() && index.set_at(value.id()) <= found->second) index.withdraw(value);
  }
}

void Steward::tend() {
  const Instant now = Instant::clock::now();
  if (now >= next_period_ && calm_bytes_ != store_.value_bytes()) {
    next_period_ = now + kPeriod;
    calm_bytes_ = store_.value_bytes();
    for (auto& [space, account] : accounts_) {
      if (!std::exchange(account.is_written, false)) account.wanted = 0;
      const uint64_t held = store_.bytes_in(space);
      if (held + account.step < account.peak) lower_stake(account, held);
      if (account.wanted > 0) calm_bytes_.reset();
      if (account.declared != std::max(account.wanted, held)) make_due(account);
    }
    hurries_ |= end_due_ > 0;
  }
  hurries_ |= now >= sent_at_ + kPeriod;
  tell_managers();
  step();
}

// A set that still needs more asks again.
void Steward::lower_stake(Account& account, uint64_t held) {
  account.peak = held;
  account.wanted = 0;
  make_due(account);
  hurries_ = true;
}

// Or other hosts would evict for values that have been cleared, or that they have inherited.
void Steward::follow_falls(bool leaves) {
  peak_bytes_ = store_.charged_bytes();
  for (auto& [space, account] : accounts_) {
    const uint64_t held = store_.bytes_in(space);
    const uint64_t steep = store_.rules_of(space).limit_bytes().value_or(UINT64_MAX) / kSteepFall;
    if (held < (leaves ? account.declared : beyond(account.peak, std::max(steep, account.step))))
      lower_stake(account, held);
  }
}

void Steward::tell_managers() {
  told_with_ = store_.block_count();
  if (const FloorTerms terms = store_.floor_terms(); std::exchange(told_, terms) != terms)
    library::GrantReader::set_floor_terms(worker_, terms);
}

void Steward::step() {
  if (told_with_ != store_.block_count()) tell_managers();
  // What an heir adopts would count twice, and be evicted.
  const bool was_leaving = std::exchange(is_leaving_, departure_.is_under_way());
  hurries_ |= is_leaving_ != was_leaving;
  peak_bytes_ = std::max(peak_bytes_, store_.charged_bytes());
  if (is_leaving_ != was_leaving || store_.charged_bytes() + (is_leaving_ ? 0 : kBlockBytes) < peak_bytes_)
    follow_falls(is_leaving_ || was_leaving);
  if ((hurries_ || !knows_rules_) && lender_.has_started() && Instant::clock::now() >= busy_until_)
    exchange();
}

void Steward::reckon(NamespaceId space) {
  store_.collect_erased();
  is_reckoning_ = true;
  if (accounts_.contains(space)) make_due(accounts_[space]);
  hurries_ = true;
}

void Steward::make_due(const Account& account) {
  first_due_ = std::min(first_due_, account.place);
  end_due_ = std::max(end_due_, account.place + 1);
  calm_bytes_.reset();
}

bool Steward::admit(NamespaceId space, uint64_t size, uint64_t coming, bool may_wait) {
  if (!knows_rules_) return !is_shared(space) || !may_wait;
  const auto found = accounts_.find(space);
  const std::optional<uint64_t> limit = store_.rules_of(space).limit_bytes();
  if (found == accounts_.end() || !limit || size > store_.capacity(space)) return true;
  Account& account = found->second;
  account.is_written = true;
  const uint64_t held = store_.bytes_in(space);
  account.peak = std::max(account.peak, held);
  if (held + size + account.step / 2 <= account.granted) return true;
  const Instant now = Instant::clock::now();
  make_due(account);
  if (store_.oldest_use(space) > account.evicts_before) {
    account.wanted = std::min(held + coming + account.step, *limit);
    if (now >= account.rests_until) {
      hurries_ |= now >= sent_at_ + kShortestGap;
      step();
      if (held + size > account.granted && may_wait) return false;
    }
  }
  const uint64_t most = std::max({account.granted, held, std::min(kBlockBytes, *limit), size});
  store_.trim(space, most - size);
  return store_.bytes_in(space) + size <= most || !may_wait;  // reservations cannot be evicted
}

void Steward::exchange() {
  library::GrantReader::Staking own{
      .era = era_, .version = version_, .lasts = is_leaving_ ? 0s : kReportLasts};
  const Standing standing = lender_.standing();
  for (const Era era : standing.enrolled) own.eras.insert(raw(era));
  for (const Era era : standing.refusing) own.eras.erase(raw(era));
  // A former member's values may be lent again at any moment, so they too must expire.
  if (own.eras.empty() && store_.has_shared_values()) {
    for (const Era era : standing.refusing) own.eras.insert(raw(era));
  }
  if (own.eras.empty()) return;
  const Instant now = sent_at_ = Instant::clock::now();
  busy_until_ = now + kAskAgainAfter;
  hurries_ = false;
  own.has_stakes = end_due_ > 0 || (!accounts_.empty() && store_.has_shared_values());
  own.first = first_due_;
  own.end = end_due_;
  for (auto& [space, account] : accounts_) {
    if (own.end == 0) break;
    const uint64_t held = store_.bytes_in(space);
    account.peak = std::max(account.peak, held);
    // Whatever it declares anew, it also checks.
    const uint64_t bytes = std::max(account.wanted, held);
    if (account.place >= own.first && account.place < own.end) account.declared = bytes;
    account.granted = std::min(account.granted, account.declared);
    own.stakes.resize(std::max(own.stakes.size(), account.place + 1));
    own.stakes[account.place] = stake_of(account.declared, now - store_.oldest_use(space));
  }
  library::GrantReader::exchange_stakes(worker_, own, [this, post = post_](auto answer) {
    post([this, answer = std::move(answer)] { take(answer); });
  });
}

void Steward::take(const library::GrantReader::Rulings& answer) {
  const Instant now = Instant::clock::now();
  busy_until_ = answer.has_failed ? now + 10 * kShortestGap : now;
  knows_rules_ |= !answer.has_failed;
  if (answer.records) {
    era_ = answer.era;
    version_ = answer.version;
    adopt(*answer.records);
  }
  if (answer.rows.empty() || answer.era != era_) return;
  const size_t count = answer.rows[0].stakes.size();
  next_period_ = std::max(
      next_period_, now + std::min<Duration>(kPeriodForEach * count * answer.rows.size(), kLongestPeriod));
  if (answer.first <= first_due_ && end_due_ <= answer.first + count) {
    first_due_ = kMaxRuled;
    end_due_ = 0;
  }
  store_.collect_erased();
  std::vector<Stakeholder> all;
  for (auto& [space, account] : accounts_) {
    if (account.place - answer.first >= count) continue;
    all.clear();
    for (const auto& [head, since, is_live, stakes] : answer.rows)
      all.push_back(Stakeholder::of(head, stakes[account.place - answer.first], since, is_live));
    follow(space, account, all[0], std::span(all).subspan(1));
  }
}

void Steward::adopt(std::span<const RulesRecord> records) {
  // A device that was away may be behind the others. Only where all is new may the policy have begun again.
  const auto has_told = [this](Era era) { return sources_.contains(raw(era)); };
  if (std::ranges::none_of(lender_.standing().enrolled, has_told)) sources_.clear();
  auto rules = sources_.empty() ? std::map<NamespaceId, NamespaceRules>() : store_.rules();
  sources_.insert(era_);
  accounts_.clear();
  first_due_ = kMaxRuled;
  end_due_ = 0;
  for (size_t place = 0; place < records.size(); ++place) {
    const NamespaceId space{records[place].id};
    if (!is_shared(space)) continue;
    NamespaceRules& rule = rules[space];
    const auto& [limit, floor, max_age] = records[place].rules;
    rule = {std::max(rule.limit, limit), std::max(rule.floor, floor), std::max(rule.max_age, max_age)};
    if (!accounts_.contains(space) && (rule.limit_bytes() || rule.floor_bytes()))
      make_due(accounts_[space] = {place});
  }
  store_.set_rules(std::move(rules));
  tell_managers();
  hurries_ = true;
}

void Steward::follow(NamespaceId space, Account& account, const Stakeholder& own,
                     std::span<const Stakeholder> others) {
  const Instant now = Instant::clock::now();
  const uint64_t held = store_.bytes_in(space);
  const StakeAdvice advice = advise(store_.rules_of(space), held, own, others);
  account.step = advice.step;
  if (const uint64_t granted = std::min({account.declared, own.bytes, advice.room});
      granted > account.granted) {
    account.granted = granted;
    account.short_since.reset();
  }
  account.evicts_before = advice.is_full ? now - advice.horizon : Instant::min();
  store_.keep(space, advice.kept);
  if (is_leaving_) return;
  if (advice.colder) {
    lender_.mailroom().send({*advice.colder, raw(space), {}, copy_of(bytes_of(Ask{Errand::kReckon}))});
  } else if (advice.is_full) {
    // The first goes in any case, or two could each leave it to the other.
    if (advice.sheds > 0) store_.trim(space, beyond(held, 1));
    store_.trim(space, beyond(held, advice.sheds), now - advice.horizon);
    if (advice.sheds > 0) store_.release_empty_blocks();  // the writer may find no others
    account.wanted = account.granted = advice.sheds > 0 ? 0 : std::min(account.granted, advice.room);
    if (std::max(account.wanted, store_.bytes_in(space)) < account.declared) reckon(space);
  }
  if (account.wanted <= account.granted) return account.short_since.reset();
  account.short_since = account.short_since.value_or(now);
  if (now > *account.short_since + kPatience) account.rests_until = now + kRest;
}

}  // namespace tenure::cache
