// Copies between a device and a worker's own memory, stopped at an exact byte by a page that does not come.
#include <fcntl.h>
#include <fmt/core.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <future>
#include <random>

#include "core/base/regions.h"
#include "core/net/leash.h"
#include "core/runtime/loan.h"
#include "device/server/testing_pool.h"

namespace tenure::server {
namespace {

using net::Copied;

constexpr size_t kPage = 4096;
constexpr std::byte kLater{0xdd};

// Whoever touches that page through that mapping of a file sleeps until this is gone.
class Stall {
 public:
  static bool is_possible() { return static_cast<bool>(open()); }

  explicit Stall(std::byte* page) {
    uffdio_register range{{reinterpret_cast<uintptr_t>(page), kPage}, UFFDIO_REGISTER_MODE_MINOR};
    checked(ioctl(faults_.get(), UFFDIO_REGISTER, &range), "cannot stall a page");
    madvise(page, kPage, MADV_DONTNEED);
  }
  bool holds_a_thread(Duration limit = 0s) const { return RawClient::wait_for(faults_, POLLIN, limit) != 0; }

 private:
  static Fd open() {
    Fd faults(static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC | O_NONBLOCK | UFFD_USER_MODE_ONLY)));
    uffdio_api api{UFFD_API, UFFD_FEATURE_MINOR_SHMEM};
    return ioctl(faults.get(), UFFDIO_API, &api) == 0 ? std::move(faults) : Fd();
  }

  const Fd faults_ = open();
};

struct File {
  explicit File(size_t size, std::byte fill = {}) {
    checked(fallocate(fd.get(), 0, 0, static_cast<off_t>(size)), "cannot fill a file");
    mapping = Mapping(fd, size);
    std::ranges::fill(bytes(), fill);
  }
  std::span<std::byte> bytes() const { return mapping.bytes(); }
  size_t count(std::byte value) const { return std::ranges::count(bytes(), value); }
  // Where else this process has mapped it.
  std::byte* elsewhere() const {
    struct stat status {};
    fstat(fd.get(), &status);
    std::istringstream maps(read_file("/proc/self/maps"));
    for (std::string line; std::getline(maps, line);) {
      void* start = nullptr;
      std::istringstream(line) >> start;
      if (line.find(fmt::format(" {} ", status.st_ino)) != std::string::npos &&
          line.find("direct-test") != std::string::npos && start != bytes().data())
        return static_cast<std::byte*>(start);
    }
    return nullptr;
  }

  Fd fd{memfd_create("direct-test", MFD_CLOEXEC)};
  Mapping mapping;
};

class LeashTest : public testing::Test {
 protected:
  static constexpr size_t kSize = 16 * kPage;

  void SetUp() override {
    if (!net::can_copy_on_leash() || !Stall::is_possible()) GTEST_SKIP() << "the system cannot do this";
  }
  // Copies ones, and calls `meanwhile` when the copy has stalled halfway.
  Copied copy_around(const std::function<void()>& meanwhile) {
    std::optional<Stall> stall(&target.bytes()[kSize / 2]);
    auto copied = std::async(std::launch::async, [this] {
      net::Leash leash{board.seats[0], board.reach, board.revoked[0], abandoned, may_go_on};
      return copy_on_leash(target.bytes().data(), source.bytes(), leash);
    });
    EXPECT_TRUE(stall->holds_a_thread(kPatience));
    meanwhile();
    stall.reset();
    return copied.get();
  }

  File source{kSize, std::byte{1}};
  File target{kSize};
  net::Board board{.reach = net::reachable_cores()};
  std::atomic<uint8_t> abandoned = 0;
  std::atomic<bool> is_wanted = true;
  const std::function<bool()> may_go_on = [this] { return is_wanted.load(); };
};

// As when the device's CPU set grows. Such a copy could not be stopped while the device is paused.
TEST_F(LeashTest, NothingIsCopiedOnACoreThatTheWorkerCannotReach) {
  const cpu_set_t nowhere{};
  net::Leash leash{board.seats[0], nowhere, board.revoked[0], abandoned, may_go_on};
  EXPECT_EQ(copy_on_leash(target.bytes().data(), source.bytes(), leash), Copied::kFailed);
  EXPECT_EQ(std::ranges::count(target.bytes(), std::byte{1}), 0);
}

TEST_F(LeashTest, ACopyThatWasInterruptedGoesOn) {
  EXPECT_EQ(copy_around([] {}), Copied::kAll);
  EXPECT_EQ(target.count(std::byte{1}), kSize);
}

TEST_F(LeashTest, NoByteMovesOnceItIsRevoked) {
  const auto revoke = [this] {
    board.revoked[0] = 1;
    stop_revoked_copies(board, {});
  };
  EXPECT_EQ(copy_around(revoke), Copied::kRevoked);
  EXPECT_EQ(target.count(std::byte{1}), kSize / 2);
}

TEST_F(LeashTest, NoByteMovesOnceItIsAbandoned) {
  const auto abandon = [this] {
    abandoned = 1;
    net::stop_abandoned_copies();
  };
  EXPECT_EQ(copy_around(abandon), Copied::kFailed);
  EXPECT_EQ(target.count(std::byte{1}), kSize / 2);
}

TEST_F(LeashTest, ItAsksAgainAfterAPause) {
  const auto pause = [this] {
    is_wanted = false;
    std::this_thread::sleep_for(10ms);
  };
  EXPECT_EQ(copy_around(pause), Copied::kFailed);
  EXPECT_EQ(target.count(std::byte{1}), kSize / 2);
}

TEST_F(LeashTest, AFileThatIsCutShortFailsOnlyTheCopy) {
  EXPECT_EQ(copy_around([this] { EXPECT_EQ(ftruncate(source.fd.get(), 0), 0); }), Copied::kFailed);
}

class DirectTest : public PoolTest {
 protected:
  void SetUp() override {
    if (!net::can_copy_on_leash() || !Stall::is_possible()) GTEST_SKIP() << "the system cannot do this";
    PoolTest::SetUp();
    worker_id_.purpose = Purpose::kBulk;
    connect(bulk_, worker_id_);
    await_mapping();
  }

  void await_mapping() {
    ASSERT_TRUE(call(*bulk_, Op::kLoad, Range{Address{}, 1}).ok());
    ASSERT_TRUE(eventually(loop_, [this] { return bulk_->reach({.place = {file_.bytes()}}); }));
  }
  Pending begin(Op op, uint64_t address, const std::vector<std::span<std::byte>>& parts) {
    Loan loan{.lender = this, .direct = true};
    for (const std::span part : parts)
      op == Op::kLoad ? loan.place.push_back(part) : loan.body.push_back(part);
    auto pending = std::make_shared<std::optional<Reply>>();
    bulk_->lend(op, bytes_of(Range{Address{address}, size_of_all(parts)}), std::move(loan),
                [pending](const ReplyView& reply) { *pending = Reply{reply.status}; });
    return pending;
  }
  // On a busy machine the device may give a copy up.
  Status move(Op op, uint64_t address, const std::vector<std::span<std::byte>>& parts) {
    for (int attempt = 0; attempt < 10; ++attempt, await_mapping()) {
      const Status status = await(loop_, begin(op, address, parts)).status;
      if (status != Status::kBroken) return status;
    }
    return Status::kBroken;
  }
  // Returns once the device has given it up, with a thread asleep in the middle of it.
  void stall_in(Op op) {
    for (int attempt = 0; attempt < 10; ++attempt, end_stall(), await_mapping()) {
      stall_.emplace(file_.elsewhere() + kBlockBytes / 2 + kPage);
      ASSERT_EQ(await(loop_, begin(op, 0, {file_.bytes()})).status, Status::kBroken);
      if (stall_->holds_a_thread()) return;
    }
    FAIL() << "no copy reached the page";
  }
  // Returns once the device has let go of the file.
  void end_stall() {
    stall_.reset();
    ASSERT_TRUE(eventually(loop_, [this] { return file_.elsewhere() == nullptr; }));
  }
  void fill_block(std::byte value) {
    ASSERT_TRUE(call(*bulk_, Op::kStore, Range{Address{}, kBlockBytes}, Bytes(kBlockBytes, value)).ok());
  }
  Bytes block() { return call(*bulk_, Op::kLoad, Range{Address{}, kBlockBytes}).payload; }
  void renew() {
    const Word was = std::exchange(word_, word_.passed_to(word_.owner()));
    ASSERT_TRUE(won(call(*worker_, Op::kCas, Cas{kLayout.table.at(0), was.bits(), word_.bits()})));
  }

  File file_{kBlockBytes};
  std::shared_ptr<const void> region_ = add_region(Fd(dup(file_.fd.get())), 0, file_.bytes());
  Word word_ = Word().passed_to(Owner::holder(kHead, Incarnation{1}, Slot{}));
  std::optional<Stall> stall_;
  std::optional<Channel> bulk_;
};
INSTANTIATE_TEST_SUITE_P(, DirectTest, testing::Values(Via::kRing), testing::PrintToStringParamName());

TEST_P(DirectTest, AnyRangeReadsAsItWasWrittenAndElsewhereAsZeros) {
  std::mt19937 random(1);
  for (int tenure = 0; tenure < 3; ++tenure, renew()) {
    Bytes model(kBlockBytes);
    for (int step = 0; step < 6; ++step) {
      const size_t length = (16 << 10) + random() % (600 << 10);
      const size_t address = random() % (kBlockBytes - length);
      const size_t cut = random() % length;
      const std::vector parts{file_.bytes().subspan(kBlockBytes / 2 + random() % 999, cut),
                              file_.bytes().subspan(random() % 999, length - cut)};
      const std::span modelled = std::span(model).subspan(address, length);
      for (const std::span part : parts) {
        for (size_t at = 0; at < part.size(); at += 61) part[at] = static_cast<std::byte>(random());
      }
      const Op op = step % 2 == 0 ? Op::kStore : Op::kLoad;
      ASSERT_EQ(move(op, address, parts), Status::kOk);
      Bytes moved = copy_of(parts[0]);
      append(moved, parts[1]);
      if (op == Op::kStore) std::ranges::copy(moved, modelled.begin());
      ASSERT_TRUE(std::ranges::equal(moved, modelled));
    }
    ASSERT_TRUE(block() == model);
  }
}

TEST_P(DirectTest, AnAccessThatIsRefusedMovesNoByte) {
  fill_block(std::byte{1});
  std::ranges::fill(file_.bytes(), kLater);
  EXPECT_EQ(move(Op::kLoad, kBlockBytes, {file_.bytes()}), Status::kNotOwner);
  EXPECT_EQ(move(Op::kStore, 1, {file_.bytes()}), Status::kNotOwner);
  EXPECT_EQ(move(Op::kLoad, raw(kLayout.header.start), {file_.bytes().first(64 << 10)}), Status::kBadRequest);
  EXPECT_TRUE(block() == Bytes(kBlockBytes, std::byte{1}));
  ASSERT_EQ(fence(), Status::kOk);
  EXPECT_EQ(move(Op::kLoad, 0, {file_.bytes()}), Status::kFenced);
  EXPECT_EQ(file_.count(kLater), kBlockBytes);
}

TEST_P(DirectTest, AStuckLoadHoldsUpNoRenewalNoOtherCopyAndNoFenceAndNeverGoesOn) {
  fill_block(std::byte{1});
  stall_in(Op::kLoad);
  std::ranges::fill(file_.bytes(), kLater);
  renew();
  const File other(kBlockBytes, std::byte{2});
  const auto others_region = add_region(Fd(dup(other.fd.get())), 0, other.bytes());
  ASSERT_TRUE(eventually(loop_, [&] {
    return call(*bulk_, Op::kLoad, Range{Address{}, 1}).ok() && bulk_->reach({.place = {other.bytes()}}) &&
           await(loop_, begin(Op::kStore, 0, {other.bytes()})).ok();
  }));
  EXPECT_EQ(fence(), Status::kOk);
  EXPECT_TRUE(stall_->holds_a_thread());
  bulk_.reset();
  end_stall();
  EXPECT_EQ(file_.count(kLater), kBlockBytes);
}

TEST_P(DirectTest, AStuckStoreShowsNoEarlierOwnersBytesAndNeverReachesTheNext) {
  fill_block(std::byte{1});
  renew();
  std::ranges::fill(file_.bytes(), std::byte{2});
  stall_in(Op::kStore);
  EXPECT_EQ(std::ranges::count(block(), std::byte{1}), 0);
  renew();
  fill_block(std::byte{3});
  end_stall();
  EXPECT_TRUE(block() == Bytes(kBlockBytes, std::byte{3}));
}

TEST_P(DirectTest, NothingThatFollowsACopyWhichWasGivenUpRuns) {
  stall_.emplace(file_.elsewhere());
  const Pending stuck = begin(Op::kStore, 0, {file_.bytes()});
  EXPECT_EQ(call(*bulk_, Op::kStore, Range{Address{}, 1}, bytes_of(kLater)).status, Status::kBroken);
  EXPECT_EQ(block()[0], std::byte{});
}

TEST_P(DirectTest, ARevokedRequestMovesNothing) {
  fill_block(std::byte{1});
  const Pending load = begin(Op::kLoad, 0, {file_.bytes()});
  const Pending store = begin(Op::kStore, 0, {file_.bytes()});
  bulk_->revoke(this);
  std::ranges::fill(file_.bytes(), kLater);
  EXPECT_FALSE(await(loop_, load).ok() || await(loop_, store).ok());
  EXPECT_EQ(file_.count(kLater), kBlockBytes);
  EXPECT_TRUE(block() == Bytes(kBlockBytes, std::byte{1}));
}

TEST_P(DirectTest, ATwinIsNoticed) {
  ASSERT_EQ(move(Op::kStore, 0, {file_.bytes()}), Status::kOk);
  std::optional<Channel> twin;
  EXPECT_EQ(call(connect(twin, worker_id_), Op::kLoad, Range{Address{}, 1}).cause, FenceCause::kCopied);
  EXPECT_EQ(await(loop_, begin(Op::kLoad, 0, {file_.bytes()})).status, Status::kFenced);
}

TEST_P(DirectTest, TheDeviceTouchesNoFileThatHasAHole) {
  ASSERT_EQ(ftruncate(file_.fd.get(), 2 * kBlockBytes), 0);
  EXPECT_EQ(await(loop_, begin(Op::kLoad, 0, {file_.bytes()})).status, Status::kBroken);
}

TEST_P(DirectTest, TheDeviceLetsGoOfARegionThatHasEnded) {
  region_.reset();
  EXPECT_FALSE(bulk_->reach({.place = {file_.bytes()}}));
  EXPECT_TRUE(eventually(loop_, [this] { return file_.elsewhere() == nullptr; }));
}

TEST_P(DirectTest, OnlyWholeFilesInMemoryAreMappedAndOnlyForAWorkerThatCanStopACopy) {
  using Answer = net::Board::Answer;
  RawClient client(pool_->server().endpoint(), credential(worker_id_));
  const std::shared_ptr<net::Board> board = client.pipe->ring()->board();
  const auto offer = [&](const Fd& file, uint64_t offset, uint64_t size) {
    board->windows[0].offset = offset;
    board->windows[0].size = size;
    board->windows[0].answer = Answer::kNone;
    net::send_some(client.pipe->socket(), bytes_of(net::Board::kOffer), file);
    eventually(loop_, [&] { return board->windows[0].answer != Answer::kNone; });
    return board->windows[0].answer.load();
  };
  board->reach = net::reachable_cores();
  EXPECT_EQ(offer(file_.fd, 1, kPage), Answer::kRefused);  // it has sent no lifeline
  board->reach = {};
  const PipeEnds lifeline = make_pipe();
  net::send_some(client.pipe->socket(), bytes_of(net::Board::kLifeline), lifeline.reading);
  EXPECT_EQ(offer(file_.fd, 0, kPage), Answer::kRefused);
  board->reach = net::reachable_cores();
  EXPECT_EQ(offer(file_.fd, 1, kPage), Answer::kMapped);
  const Fd sparse(memfd_create("sparse", MFD_CLOEXEC));
  ASSERT_EQ(ftruncate(sparse.get(), kPage), 0);
  EXPECT_EQ(offer(sparse, 0, kPage), Answer::kRefused);
  EXPECT_EQ(offer(file_.fd, 1, kBlockBytes), Answer::kRefused);
  EXPECT_EQ(offer(file_.fd, -kPage, 2 * kPage), Answer::kRefused);
  EXPECT_EQ(offer(open_file(path_of(file_.fd.get()), O_RDONLY), 0, kPage), Answer::kRefused);
  EXPECT_EQ(offer(make_pipe().reading, 0, kPage), Answer::kRefused);
  EXPECT_EQ(offer({}, 0, kPage), Answer::kRefused);

  client.send(
      bytes_of(RequestHeader{sizeof(net::DirectRequest) + sizeof(net::Spot), Op::kLoad, {}, net::kDirect}));
  client.send(bytes_of(net::DirectRequest{{Address{}, 1}}));
  client.send(bytes_of(net::Spot{.length = 1}));
  EXPECT_EQ(client.next_reply().value().status, Status::kBadRequest);
}

}  // namespace
}  // namespace tenure::server
