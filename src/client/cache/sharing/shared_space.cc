#include "client/cache/sharing/shared_space.h"

#include "client/cache/call.h"
#include "client/cache/parts.h"
#include "client/cache/reading.h"
#include "client/cache/sharing/canvass.h"
#include "client/cache/sharing/epochs.h"
#include "client/cache/sharing/inquiry.h"
#include "client/cache/writing.h"
#include "client/library/grant_reader.h"

namespace tenure::cache {
namespace {

constexpr int kMostErasureRounds = 3;
constexpr int kPatienceInTimeout = 10;
// A host may just have been made a member. Its lines ask once more in this time.
constexpr Duration kDevicesFollowEditsWithin = 2200ms;

template <typename Item>
std::vector<std::string_view> keys_of(std::span<Item> items) {
  std::vector<std::string_view> keys(items.size());
  std::ranges::transform(items, keys.begin(), &Item::key);
  return keys;
}

// So a value may have left between a call's looks.
bool passes_values_on(HostAccess& host) {
  const HostAccess::IndexAndWorker view = host.view();
  return view.index && view.index->header().bequeaths != 0 && !host.interrupted()();
}

void take_back(std::span<CacheGet> items) {
  for (CacheGet& item : items) {
    if (std::exchange(item.loaded, false)) blank(item.parts, item.size.value_or(0));
    item.size.reset();
  }
}

}  // namespace

// Some of a call's keys, under one epoch.
struct SharedSpace::Batch {
  // Sends for the hints.
  Batch(Lines& borrowed, HostAccess& host, const KeyNames& under, Keys keys, size_t start, Aim aim,
        Duration patience)
      : lines(borrowed),
        board(host.switchboard()),
        view(host.view()),
        names(under),
        first(start),
        count(std::min(kMostHintsAtOnce, keys.size() - start)),
        hints(lines, sort_out(keys, aim, patience)) {}

  // For those of `whole` whose own copies have failed. Sends for their hints.
  Batch(const Batch& whole, Keys keys, const std::function<bool(size_t)>& has_failed)
      : lines(whole.lines),
        board(whole.board),
        view(whole.view),
        names(whole.names),
        first(whole.first),
        count(whole.count),
        hints(lines, [&]() -> std::span<const KeyHash> {
          for (const OwnValue& value : whole.here) {
            if (has_failed(value.at)) seek_elsewhere(value.at, names.shared(keys[value.at]));
          }
          return hashes;
        }()) {}

  // Has `ask` seek those at the other holders whose own copies have failed.
  void retry_elsewhere(Keys keys, const std::function<bool(size_t)>& has_failed, const Step& ask) const {
    if (std::ranges::none_of(here, has_failed, &OwnValue::at)) return;
    Batch failed(*this, keys, has_failed);
    lines.wait();
    ask(failed);
  }

  void seek_elsewhere(size_t at, const HashedKey& name) {
    elsewhere.push_back(at);
    hashes.push_back(name.hash);
  }

  std::span<const KeyHash> sort_out(Keys keys, Aim aim, Duration patience) {
    for (size_t at = first; at < first + count; ++at) {
      const HashedKey name = names.shared(keys[at]);
      const bool looks = aim == Aim::kFind && view.index;
      if (std::optional<Location> location = looks ? view.index->find(name, patience) : std::nullopt) {
        here.push_back({at, std::move(*location)});
      } else {
        seek_elsewhere(at, name);
      }
    }
    return hashes;
  }

  // In the order of `elsewhere`. `items` are the call's, if it is a get.
  std::vector<Sought> ask_holders(Errand errand, std::span<CacheGet> items = {}) {
    std::vector<Sought> sought(hashes.size());
    for (size_t at = 0; at < sought.size(); ++at) {
      sought[at].asked.hash = hashes[at];
      if (items.empty()) continue;
      const CacheGet& item = items[elsewhere[at]];
      const uint64_t room = size_of(item.parts);
      sought[at] = {{hashes[at], item.exact ? room : 0, room}, item.parts};
    }
    inquire(lines, board, hints, errand, sought);
    return sought;
  }

  // Those that no other host has given, and that are here by now, as when this host is an heir.
  std::vector<OwnValue> arrivals(std::span<const Sought> sought) const {
    std::vector<OwnValue> values;
    for (size_t at = 0; at < sought.size() && view.index; ++at) {
      if (sought[at].finding >= Finding::kThere) continue;
      if (std::optional<Location> location = view.index->find({hashes[at]}, lines.patience()))
        values.push_back({elsewhere[at], std::move(*location)});
    }
    return values;
  }

  Lines& lines;
  Switchboard& board;
  const HostAccess::IndexAndWorker view;
  const KeyNames names;
  const size_t first;  // this and the other places are among the call's keys
  const size_t count;
  std::vector<OwnValue> here;
  std::vector<size_t> elsewhere;
  std::vector<KeyHash> hashes;  // this and the hints are of those elsewhere
  Hints hints;
};

SharedSpace::SharedSpace(const CacheOptions& options)
    : options_(options), id_(shared_id_of(options.name_space)) {}

void SharedSpace::with_lines(HostAccess& host, const std::function<void(Lines&)>& use,
                             bool needs_latest_grant) {
  Worker* const worker = host.view().worker;
  if (worker == nullptr) return;
  std::optional<std::string> trouble;
  try {
    const Switchboard::Borrowed lines = host.switchboard().borrow(*worker, host.interrupted());
    if (!lines) return;
    lines->begin({options_.timeout / kPatienceInTimeout, options_.timeout, host.interrupted()},
                 needs_latest_grant);
    use(*lines);
    trouble = lines->refusal();
    if (!trouble) host.note_sharing();
  } catch (const std::system_error& error) {
    trouble = error.what();
  }
  if (!warned_.exchange(trouble.has_value()) && trouble && options_.warn) {
    const std::string text = "the pool-wide cache is out of reach for now: " + *trouble;
    Call::call_back([&] { options_.warn(text); });
  }
}

void SharedSpace::open(HostAccess& host) {
  with_lines(host, [&](Lines& lines) {
    poll_until(kDevicesFollowEditsWithin, 50ms, [&] {
      if (lines.refusal()) lines.begin(lines.waits());
      return !lines.refusal() || host.interrupted()();
    });
    if (const std::optional<std::string> why = lines.refusal()) Error(Failure::kUnavailable, *why).raise();
    last_epoch_ = Epochs(lines, id_).present().value_or(ClearEpoch{});
    host.switchboard().hint_moves().look(lines);  // or the first miss would ask every member
  });
}

size_t SharedSpace::in_batches(HostAccess& host, Keys keys, Aim aim, const Step& finish,
                               const Step& meanwhile) {
  size_t done = 0;
  if (keys.empty()) return done;
  with_lines(host, [&](Lines& lines) {
    // After a clear that failed, a value may lie under an epoch that only one device has.
    if (aim == Aim::kErase) lines.compared(id_).reset();
    // Any epoch that a device gives during the call will do for all of it.
    for (std::optional<ClearEpoch> confirmed;
         done < keys.size() && lines.prompt().any() && !lines.is_interrupted();) {
      const ClearEpoch epoch = confirmed.value_or(last_epoch_);
      Batch batch(lines, host, KeyNames(options_, epoch), keys, done, aim, options_.timeout / 2);
      std::optional<Epochs> epochs;
      if (!confirmed) {
        epochs.emplace(lines, id_,
                       batch.hashes.empty() ? std::nullopt : std::optional(batch.hints.device(0)));
      }
      lines.loop().flush();
      if (meanwhile) meanwhile(batch);
      if (epochs) confirmed = epochs->present(epoch, aim == Aim::kSet);
      if (!confirmed) return;
      if (confirmed != epoch) {
        last_epoch_ = *confirmed;
        continue;
      }
      lines.wait();
      finish(batch);
      done += batch.count;
    }
  });
  return done;
}

void SharedSpace::set(HostAccess& host, std::span<CacheSet> items, const CacheGroup& group) {
  for (CacheSet& item : items) item.stored = false;
  in_batches(host, keys_of(items), Aim::kSet, [&](Batch& batch) {
    const DeviceSet unheard = batch.lines.in_pool() & ~batch.lines.prompt();  // so they may lack the epoch
    set_values(host, options_, batch.names, items.subspan(batch.first, batch.count), group);
    std::vector<size_t> stored;
    for (size_t at = 0; at < batch.count; ++at) {
      if (items[batch.first + at].stored) stored.push_back(at);
    }
    const DeviceSet lacking = unheard | batch.hints.publish(std::move(stored));
    // Not the batch's view, since the set may have found a new keeper.
    if (const auto index = lacking.any() ? host.view().index : nullptr)
      index->header().lacking_hints |= lacking.to_ullong();
    doubt_other_holders(batch.lines, batch.hints, batch.hashes);
  });
}

void SharedSpace::get(HostAccess& host, std::span<CacheGet> items) {
  uint64_t fetched = get_once(host, items);
  const auto has_missed = [](const CacheGet& item) { return !item.size; };
  if (std::ranges::any_of(items, has_missed) && passes_values_on(host)) {
    std::vector<CacheGet> again;
    std::ranges::copy_if(items, std::back_inserter(again), has_missed);
    fetched += get_once(host, again);
    for (auto next = again.begin(); CacheGet & item : items) {
      if (has_missed(item)) item = *next++;
    }
  }
  host.count_gets(options_, host.view().index.get(), items, fetched);
}

uint64_t SharedSpace::get_once(HostAccess& host, std::span<CacheGet> items) {
  for (CacheGet& item : items) item.loaded = false;
  const std::vector<std::string_view> keys = keys_of(items);
  const auto has_missed = [&](size_t at) { return !items[at].size; };
  const auto load = [&](Batch& batch, std::span<const OwnValue> values) {
    std::vector<CacheGet*> own;
    for (const OwnValue& value : values) {
      if (has_missed(value.at)) own.push_back(&items[value.at]);
    }
    load_values(host, batch.view, options_, batch.names, own);
  };
  const auto load_own = [&](Batch& batch) {
    take_back(items.subspan(batch.first, batch.count));  // of an attempt under an earlier epoch
    load(batch, batch.here);
  };
  uint64_t fetched = 0;
  const auto fetch = [&](Batch& batch) {
    std::vector<Sought> found = batch.ask_holders(Errand::kGet, items);
    for (size_t at = 0; const Sought& key : found) {
      CacheGet& item = items[batch.elsewhere[at++]];
      item.loaded = key.finding == Finding::kEnclosed;
      if (item.loaded) ++fetched;
      if (key.finding >= Finding::kThere) item.size = key.size;
    }
    return found;
  };
  const auto load_others = [&](Batch& batch) {
    load(batch, batch.arrivals(fetch(batch)));
    batch.retry_elsewhere(keys, has_missed, fetch);
  };
  take_back(items.subspan(in_batches(host, keys, Aim::kFind, load_others, load_own)));
  return fetched;
}

std::vector<std::optional<uint64_t>> SharedSpace::find(HostAccess& host, Keys keys, bool use) {
  std::vector<std::optional<uint64_t>> sizes = find_once(host, keys, use);
  if (std::ranges::count(sizes, std::optional<uint64_t>()) == 0 || !passes_values_on(host)) return sizes;
  for (size_t at = 0; const std::optional<uint64_t> size : find_once(host, keys, use)) {
    if (size) sizes[at] = size;
    ++at;
  }
  return sizes;
}

std::vector<std::optional<uint64_t>> SharedSpace::find_once(HostAccess& host, Keys keys, bool use) {
  std::vector<std::optional<uint64_t>> sizes(keys.size());
  const auto loadable = [&](Batch& batch, std::vector<OwnValue> values) {
    return loadable_among(host, batch.view, batch.lines.patience(), batch.names, keys, std::move(values));
  };
  std::vector<OwnValue> own;
  const auto find_own = [&](Batch& batch) { own = loadable(batch, batch.here); };
  const auto count_as_found = [&](Batch& batch, std::span<const OwnValue> values) {
    for (const auto& [at, location] : values) {
      if (use) batch.view.index->touch(location.entry);
      sizes[at] = location.size;
    }
  };
  const auto find_others = [&](Batch& batch) {
    std::vector<Sought> found = batch.ask_holders(use ? Errand::kTouch : Errand::kFind);
    for (size_t at = 0; at < found.size(); ++at) {
      if (found[at].finding == Finding::kThere) sizes[batch.elsewhere[at]] = found[at].size;
    }
    return found;
  };
  const auto finish = [&](Batch& batch) {
    // The wait for the epoch may have outlasted a stall.
    if (own.size() < batch.here.size() && batch.lines.prompt() == batch.lines.in_pool()) find_own(batch);
    count_as_found(batch, own);
    count_as_found(batch, loadable(batch, batch.arrivals(find_others(batch))));
    const auto has_missed = [&](size_t at) { return !sizes[at]; };
    batch.retry_elsewhere(keys, has_missed, find_others);
  };
  in_batches(host, keys, Aim::kFind, finish, find_own);
  return sizes;
}

std::vector<std::optional<unsigned>> SharedSpace::where(HostAccess& host, Keys keys) {
  std::vector<std::optional<unsigned>> heads(keys.size());
  Roll roll;
  const auto finish = [&](Batch& batch) {
    for (const OwnValue& value : batch.here) heads[value.at] = raw(batch.lines.head());
    // A key's only hint is taken at its word. Of several, one may name a host that has passed the value on.
    std::vector<Sought> sought(batch.hashes.size());
    for (size_t at = 0; at < sought.size(); ++at) {
      sought[at].asked.hash = batch.hashes[at];
      const Holders named = batch.hints.other_holders(at);
      if (named.size() != 1 || !std::ranges::binary_search(roll.others, named[0]) ||
          batch.board.shuns(named[0]))
        continue;
      sought[at].finding = Finding::kThere;
      heads[batch.elsewhere[at]] = raw(named[0]);
    }
    const auto holders = inquire(batch.lines, batch.board, batch.hints, Errand::kFind, sought);
    for (size_t at = 0; at < sought.size(); ++at) {
      if (const std::optional<Head> holder = holders[at]) heads[batch.elsewhere[at]] = raw(*holder);
    }
  };
  in_batches(host, keys, Aim::kFind, finish, [&](Batch& batch) { roll = load_roll(batch.lines); });
  return heads;
}

std::vector<std::optional<bool>> SharedSpace::erase(HostAccess& host, Keys keys) {
  std::vector<std::optional<bool>> outcomes(keys.size());
  in_batches(host, keys, Aim::kErase, [&](Batch& batch) {
    // A keeper that is being restarted is on the roll only of the devices that have its values.
    const bool all_agree =
        (batch.lines.in_pool() & ~batch.lines.compared(id_)).none() && !batch.lines.lacks_devices();
    std::vector<bool> existed(batch.count);
    // While a slow round goes from host to host, a drain may take the value the other way.
    for (int rounds = 0; rounds < kMostErasureRounds; ++rounds) {
      const Instant began = Instant::clock::now();
      bool in_transit = false;
      const auto erase_here = [&](const Index& index) {
        in_transit |= index.header().inherits != 0;
        for (size_t at = 0; at < batch.count; ++at)
          existed[at] = index.erase({batch.hashes[at], id_}) || existed[at];
        in_transit |= index.header().bequeaths != 0;
      };
      const bool has_index = host.erase_in(options_, erase_here);
      const std::vector<Canvassed> found = canvass(batch.lines, batch.board, Errand::kErase, batch.hashes);
      // Here again, since a drained host's keeper may be stopped before it is asked.
      if (!has_index || !host.erase_in(options_, erase_here) || in_transit) return;
      const bool was_quick = Instant::clock::now() < began + kBequestLingers;
      for (size_t at = 0; at < batch.count; ++at) {
        existed[at] = existed[at] || !found[at].holders.empty();
        if (all_agree && was_quick && found[at].all_answered) outcomes[batch.first + at] = existed[at];
      }
      if (was_quick || std::ranges::none_of(found, &Canvassed::all_answered)) return;
    }
  });
  return outcomes;
}

bool SharedSpace::clear(HostAccess& host) {
  // That only frees the room. Other hosts' values wait for their eviction, where nobody can name them.
  host.erase_in(options_, [this](const Index& index) { index.clear(id_); });
  std::optional<ClearEpoch> raised;
  with_lines(
      host, [&](Lines& lines) { raised = Epochs(lines, id_).raise(); }, true);
  if (!raised) return false;
  last_epoch_ = *raised;
  // Only the worker's own links are counted, so only their answers show a restore that undoes this.
  bool is_witnessed = false;
  poll_until(options_.timeout, 1ms, [&, since = Instant::clock::now()] {
    is_witnessed = library::GrantReader::survey(*host.view().worker, since).all_read;
    return is_witnessed || host.interrupted()();
  });
  return is_witnessed;
}

}  // namespace tenure::cache
