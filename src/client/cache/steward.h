// Keeps the host's part of each shared namespace within that one's rules, by age_rule.h.
// journal/namespaces-rules.md has the reasons.
//
// A keeper stores its stake, and then loads the others'. It grows only if all of them fit the limit, so of
// two that would pass it together, at least one sees that.
#pragma once

#include "client/cache/departure.h"
#include "client/cache/shedder.h"
#include "client/library/grant_reader.h"

namespace tenure::cache {

class Steward {
 public:
  Steward(Worker& worker, Store& store, Lender& lender, const Departure& departure, Shedder::Post post)
      : worker_(worker), store_(store), lender_(lender), departure_(departure), post_(std::move(post)) {}

  // For the shared values that the last keeper left, since a rule may have come while there was none.
  static void expire_before_serving(const Worker& worker, const Index& index,
                                    std::span<const EntryRef> values, std::set<uint64_t> eras);
  void tend();  // a few times a second
  void step();  // at each turn of the loop
  bool knows_rules() const { return knows_rules_; }
  // Makes room within the limit for a value, the first of a batch with `coming` bytes. False if the set
  // should wait for more.
  bool admit(NamespaceId space, uint64_t size, uint64_t coming, bool may_wait);
  void reckon(NamespaceId space);  // as another keeper asks
  // True once after that. The caller settles the finished sets, which may have been cleared or be the
  // coldest.
  bool take_reckoning() { return std::exchange(is_reckoning_, false); }

 private:
  // Of a namespace with a limit or a floor. Sizes are in bytes.
  struct Account {
    size_t place = 0;
    uint64_t wanted = 0;
    uint64_t declared = 0;
    uint64_t granted = 0;
    uint64_t peak = 0;                       // of what it has held since its stake was last lowered
    uint64_t step = 0;                       // that it asks for ahead of need
    Instant evicts_before = Instant::min();  // at the limit, such values are among the pool's coldest
    std::optional<Instant> short_since;
    Instant rests_until{};
    bool is_written = false;  // since the last period began
  };

  void make_due(const Account& account);
  void lower_stake(Account& account, uint64_t held);
  void follow_falls(bool leaves);
  void tell_managers();
  void exchange();
  void take(const library::GrantReader::Rulings& answer);
  void adopt(std::span<const RulesRecord> records);
  void follow(NamespaceId space, Account& account, const Stakeholder& own,
              std::span<const Stakeholder> others);

  Worker& worker_;
  Store& store_;
  Lender& lender_;
  const Departure& departure_;
  const Shedder::Post post_;
  std::map<NamespaceId, Account> accounts_;
  uint64_t era_ = 0;  // of the device whose records these are
  uint64_t version_ = 0;
  std::set<uint64_t> sources_;    // the eras whose records the store's rules are merged from
  size_t first_due_ = kMaxRuled;  // of the places whose stakes the next exchange is for
  size_t end_due_ = 0;
  std::optional<uint64_t> calm_bytes_;  // the store's, while no account has had to change
  uint64_t peak_bytes_ = 0;             // the store's, since it last followed a fall
  FloorTerms told_;
  BlockCount told_with_ = 0;  // so many blocks in the store
  bool knows_rules_ = false;
  bool is_leaving_ = false;
  bool is_reckoning_ = false;
  bool hurries_ = false;
  Instant sent_at_{};
  Instant busy_until_{};  // unless the answer comes
  Instant next_period_{};
};

}  // namespace tenure::cache
