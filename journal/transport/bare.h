// The least that an epoll server and an io_uring server can do for drive.cc's 32-byte requests, so that the
// two differ in nothing else. io_uring has multishot receives into a buffer ring, registered files, deferred
// task work, and one system call for each round.
#pragma once

#include <liburing.h>
#include <poll.h>
#include <sys/epoll.h>

#include <thread>

#include "net/handshake.h"
#include "net/socket.h"

namespace tenure::bare {

constexpr unsigned kBuffers = 256, kBufferBytes = 8192;
inline const char kReplies[kBufferBytes]{};  // zeros are kOk

inline size_t reply_bytes(size_t& partial, size_t got) {
  partial += got;
  return std::exchange(partial, partial % 32) / 32 * sizeof(ReplyHeader);
}

inline void serve_epoll(const std::vector<int>& fds, bool poll) {
  const int set = epoll_create1(0);
  for (uint32_t i = 0; i < fds.size(); ++i) {
    epoll_event event{EPOLLIN, {.u32 = i}};
    epoll_ctl(set, EPOLL_CTL_ADD, fds[i], &event);
  }
  std::vector<size_t> partial(fds.size());
  char buffer[kBufferBytes];
  for (epoll_event events[128];;) {
    for (int n = epoll_wait(set, events, 128, poll ? 0 : -1), k = 0; k < n; ++k) {
      const uint32_t i = events[k].data.u32;
      const ssize_t got = recv(fds[i], buffer, sizeof buffer, 0);
      got > 0 ? send(fds[i], kReplies, reply_bytes(partial[i], got), MSG_NOSIGNAL) : close(fds[i]);
    }
  }
}

inline void serve_uring(const std::vector<int>& fds, bool poll, bool kernel_polls) {
  io_uring ring;
  const unsigned flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN | IORING_SETUP_TASKRUN_FLAG;
  if (io_uring_queue_init(1024, &ring, kernel_polls ? IORING_SETUP_SQPOLL : flags) != 0) abort();
  io_uring_register_files(&ring, fds.data(), fds.size());
  auto* buffers = static_cast<io_uring_buf*>(memset(aligned_alloc(4096, 4096), 0, 4096));
  char* memory = static_cast<char*>(malloc(kBuffers * kBufferBytes));
  io_uring_buf_reg registration{.ring_addr = reinterpret_cast<uint64_t>(buffers), .ring_entries = kBuffers};
  if (io_uring_register_buf_ring(&ring, &registration, 0) != 0) abort();
  auto give = [&, tail = uint16_t{0}](uint16_t id) mutable {
    io_uring_buf& entry = buffers[tail++ % kBuffers];
    entry.addr = reinterpret_cast<uint64_t>(memory + id * kBufferBytes), entry.len = kBufferBytes,
    entry.bid = id;
    __atomic_store_n(&buffers[0].resv, tail, __ATOMIC_RELEASE);
  };
  const auto arm = [&](unsigned i) {
    io_uring_sqe* sqe = io_uring_get_sqe(&ring);
    io_uring_prep_recv_multishot(sqe, i, nullptr, 0, 0);
    sqe->flags = IOSQE_FIXED_FILE | IOSQE_BUFFER_SELECT, sqe->buf_group = 0, sqe->user_data = i;
  };
  for (unsigned id = 0; id < kBuffers; ++id) give(id);
  for (unsigned i = 0; i < fds.size(); ++i) arm(i);
  std::vector<size_t> partial(fds.size());
  while (true) {
    poll ? io_uring_submit(&ring) : io_uring_submit_and_wait(&ring, 1);
    for (io_uring_cqe* cqe; io_uring_peek_cqe(&ring, &cqe) == 0;) {
      const auto [i, got, more] = std::tuple(cqe->user_data, cqe->res, cqe->flags);
      io_uring_cqe_seen(&ring, cqe);
      if (i >= fds.size() || (got <= 0 && got != -ENOBUFS)) continue;
      if ((more & IORING_CQE_F_MORE) == 0) arm(i);
      if (got < 0) continue;
      give(more >> IORING_CQE_BUFFER_SHIFT);
      io_uring_sqe* sqe = io_uring_get_sqe(&ring);
      io_uring_prep_send(sqe, i, kReplies, reply_bytes(partial[i], got), MSG_NOSIGNAL);
      sqe->flags = IOSQE_FIXED_FILE | IOSQE_CQE_SKIP_SUCCESS, sqe->user_data = ~0ULL;
    }
  }
}

// Returns the port. Serves once every client has shaken hands.
inline uint16_t start(std::string kind, Key root, unsigned clients, unsigned lanes) {
  const Fd& listener = *new Fd(net::listen_tcp("127.0.0.1:0"));
  std::thread([=, &listener] {
    const auto await = [](const Fd& fd) {
      pollfd entry{fd.get(), POLLIN};
      ::poll(&entry, 1, -1);
    };
    std::vector<std::vector<int>> shares(lanes);
    for (unsigned i = 0; i < clients; ++i) {
      await(listener);
      const Fd& socket = *new Fd(net::accept_from(listener));
      net::DeviceHandshake handshake(root, false);
      for (Fd none; !handshake.room().empty();) {
        await(socket);
        net::send_some(socket, handshake.received(net::receive_some(socket, handshake.room(), none)), {});
      }
      net::send_some(socket, bytes_of(handshake.conclude({.status = Status::kOk})), {});
      shares[i % lanes].push_back(socket.get());
    }
    const bool poll = kind.ends_with("poll") && kind != "epoll";
    for (const auto& share : shares) {
      std::thread([=] {
        kind.starts_with("epoll") ? serve_epoll(share, poll) : serve_uring(share, poll, kind == "sqpoll");
      }).detach();
    }
  }).detach();
  return net::port_of(listener);
}

}  // namespace tenure::bare
