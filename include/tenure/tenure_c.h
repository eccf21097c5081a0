/* Tenure's worker library for C, and for languages that call C. tenure.h has each call's full contract.
 *
 * Any number of threads may use a worker and its claims at once, but not while one frees them.
 * A timeout is in nanoseconds. A call that fails leaves its results alone.
 */
#ifndef TENURE_TENURE_C_H_
#define TENURE_TENURE_C_H_

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <sys/uio.h>

#ifdef __cplusplus
extern "C" {
#endif

#define TENURE_BLOCK_SIZE UINT64_C(2097152)
#define TENURE_NO_CAP UINT64_MAX
#define TENURE_DEFAULT_TIMEOUT INT64_C(10000000000)

typedef struct tenure_worker tenure_worker;
typedef struct tenure_claim tenure_claim;
typedef struct tenure_reserve tenure_reserve;
typedef struct tenure_buffer tenure_buffer;

typedef enum tenure_status {
  TENURE_OK = 0,
  TENURE_FULL = 1,       /* refused: too few blocks are free, or the worker is at its share */
  TENURE_FRAGMENTED = 2, /* refused: enough are free, but not side by side or not on one device */
  TENURE_QUOTA = 3,      /* refused: the host is at its limit, or a give's receiver has a full inbox */
  TENURE_FENCED = 4,
  TENURE_NOT_OWNER = 5,
  TENURE_UNAVAILABLE = 6,
  TENURE_BAD_ARGUMENT = 7,
  TENURE_FAILED = 8, /* anything else, such as a configuration that cannot be read */
} tenure_status;

/* Why this thread's latest failed call failed. Valid until its next one fails. */
const char* tenure_last_error(void);

/* Joins the agent at `socket`; for NULL, the one at $TENURE_SOCKET or the default. `name` may be NULL. */
tenure_status tenure_connect(const char* socket, const char* name, int64_t timeout, tenure_worker** worker);
/* Joins the agent of `head` in the cluster's `directory`. */
tenure_status tenure_connect_head(const char* directory, unsigned head, const char* name, int64_t timeout,
                                  tenure_worker** worker);
/* As tenure_connect, for a worker that can recompute what it holds: it leaves its host's share to the
 * host's other workers when they need it. */
tenure_status tenure_connect_cache(const char* socket, const char* name, int64_t timeout,
                                   tenure_worker** worker);
/* Releases every claim, gives up the slot, and frees the worker. Its claims must still be freed. */
void tenure_worker_close(tenure_worker* worker, int64_t timeout);

typedef struct tenure_worker_info {
  unsigned head;
  unsigned slot;
  uint64_t incarnation; /* on the first device that is in the pool */
  uint64_t pool_blocks;
  unsigned pool_hosts;
} tenure_worker_info;

tenure_status tenure_worker_describe(const tenure_worker* worker, tenure_worker_info* info);
tenure_status tenure_worker_claim(tenure_worker* worker, uint64_t blocks, bool contiguous, int64_t timeout,
                                  tenure_claim** claim);

/* Gives the claim to give up next, or NULL. That claim is dead at once, whatever becomes of the call. The
 * library takes its handle and frees it. It asks only when the worker may not grow or a refill is late, on
 * the caller's thread and with no lock held: for the claim, to keep a reserve stocked, or to get down to the
 * worker's share. */
typedef tenure_claim* (*tenure_evict)(void* context);

/* Each `_evicting` call is the call of the same name, but makes room with `evict` unless that is NULL. */
tenure_status tenure_worker_claim_evicting(tenure_worker* worker, uint64_t blocks, bool contiguous,
                                           tenure_evict evict, void* context, int64_t timeout,
                                           tenure_claim** claim);

typedef struct tenure_claim_request {
  uint64_t blocks;
  bool contiguous;
  bool wait; /* for room, until the timeout, instead of being refused */
} tenure_claim_request;

/* Makes up to 65,536 claims, whose CASes share a request. Each is granted or fails on its own: `claims[i]` is
 * its claim or NULL, and `statuses[i]`, unless `statuses` is NULL, says why. The call itself is then
 * TENURE_OK. */
tenure_status tenure_worker_claim_many(tenure_worker* worker, const tenure_claim_request* requests,
                                       size_t count, int64_t timeout, tenure_claim** claims,
                                       tenure_status* statuses);
tenure_status tenure_worker_claim_many_evicting(tenure_worker* worker, const tenure_claim_request* requests,
                                                size_t count, tenure_evict evict, void* context,
                                                int64_t timeout, tenure_claim** claims,
                                                tenure_status* statuses);
/* Releases claims of this worker together, and passes over NULLs. Each must still be freed. `released`,
 * unless NULL, is how many this call released. */
tenure_status tenure_worker_release_many(tenure_worker* worker, tenure_claim* const* claims, size_t count,
                                         int64_t timeout, uint64_t* released);

typedef struct tenure_write {
  tenure_claim* claim;
  uint64_t offset;
  const void* data;
  size_t size;
} tenure_write;

typedef struct tenure_read {
  tenure_claim* claim;
  uint64_t offset;
  void* into;
  size_t size;
} tenure_read;

/* Up to 65,536 accesses to this worker's claims, on any devices, in one round trip. Each succeeds or fails on
 * its own, as `statuses[i]` says. The call itself is then TENURE_OK. */
tenure_status tenure_worker_write_many(tenure_worker* worker, const tenure_write* writes, size_t count,
                                       int64_t timeout, tenure_status* statuses);
tenure_status tenure_worker_read_many(tenure_worker* worker, const tenure_read* reads, size_t count,
                                      int64_t timeout, tenure_status* statuses);

/* Holds blocks ahead of need, and refills in the background. It sizes itself, up to `blocks` unless that is
 * TENURE_NO_CAP. */
tenure_status tenure_worker_reserve(tenure_worker* worker, uint64_t blocks, int64_t timeout,
                                    tenure_reserve** reserve);
/* A claim of scattered blocks: with no round trip if they are in hand, and else as tenure_worker_claim. */
tenure_status tenure_reserve_take(tenure_reserve* reserve, uint64_t blocks, int64_t timeout,
                                  tenure_claim** claim);
tenure_status tenure_reserve_take_evicting(tenure_reserve* reserve, uint64_t blocks, tenure_evict evict,
                                           void* context, int64_t timeout, tenure_claim** claim);
/* Frees the reserve. Blocks that no other reserve keeps are released in the background. Claims stay. */
void tenure_reserve_free(tenure_reserve* reserve);

/* Waits for an offer under `tag`, and takes at most `most_blocks` (UINT64_MAX: all). The rest of an extent
 * goes back. A larger hand-over is TENURE_UNAVAILABLE, and stays on offer. */
tenure_status tenure_worker_accept(tenure_worker* worker, const char* tag, uint64_t most_blocks,
                                   int64_t timeout, tenure_claim** claim);

/* Valid only until the listener returns. */
typedef struct tenure_release_request {
  uint64_t amount;        /* how many blocks of this worker's are wanted back */
  const uint64_t* blocks; /* which; none if any will do */
  size_t block_count;
  const char* tag;    /* "" unless it asks for an extent by its tag */
  bool to_defragment; /* only the place is wanted: the worker may claim as many again */
  bool shortage;      /* the worker holds more than its share, and is asked again while it does */
  bool drain;         /* a whole device is wanted or, with `shortage`, the host is being drained */
  /* Unless the count is 0, any blocks in this range will do in place of `blocks`: give the coldest. */
  uint64_t within_first;
  uint64_t within_count;
} tenure_release_request;

typedef void (*tenure_release_listener)(const tenure_release_request* request, void* context);

/* `listener` runs on the library's thread, or inside a call to this worker. NULL stops listening.
 * Once this returns, the listener that it replaced is not called again. Nor is it running, unless a listener
 * made this call. */
tenure_status tenure_worker_on_release_request(tenure_worker* worker, tenure_release_listener listener,
                                               void* context);

/* Raw accesses, of up to 8 MiB. An address is block * TENURE_BLOCK_SIZE + offset. A load may read any block
 * of this host, but a store reaches only this worker's claims. */
tenure_status tenure_worker_store(tenure_worker* worker, uint64_t address, const void* data, size_t size,
                                  int64_t timeout);
tenure_status tenure_worker_load(tenure_worker* worker, uint64_t address, void* into, size_t size,
                                 int64_t timeout);

/* Lets any worker of the same host reach one block of a claim, for as long as that claim holds it. */
typedef struct tenure_permit {
  uint64_t block;
  uint64_t word;
  uint64_t era;
} tenure_permit;

tenure_status tenure_claim_permit(const tenure_claim* claim, size_t index, tenure_permit* permit);
tenure_status tenure_worker_store_permitted(tenure_worker* worker, tenure_permit permit, uint64_t offset,
                                            const void* data, size_t size, int64_t timeout);
tenure_status tenure_worker_load_permitted(tenure_worker* worker, tenure_permit permit, uint64_t offset,
                                           void* into, size_t size, int64_t timeout);

/* Returns how many blocks the claim has, and puts the first `room` of their numbers in `blocks`. */
size_t tenure_claim_blocks(const tenure_claim* claim, uint64_t* blocks, size_t room);
/* Whether its device is overdue. Evicting it then gives no usable block, so `evict` should pass over it. */
bool tenure_claim_late(const tenure_claim* claim);
tenure_status tenure_claim_write(tenure_claim* claim, uint64_t offset, const void* data, size_t size,
                                 int64_t timeout);
tenure_status tenure_claim_read(tenure_claim* claim, uint64_t offset, void* into, size_t size,
                                int64_t timeout);
/* The same for `count` buffers, which lie end to end in the claim from `offset`. */
tenure_status tenure_claim_writev(tenure_claim* claim, uint64_t offset, const struct iovec* parts,
                                  size_t count, int64_t timeout);
tenure_status tenure_claim_readv(tenure_claim* claim, uint64_t offset, const struct iovec* parts,
                                 size_t count, int64_t timeout);
/* `released`, unless NULL, is false if the claim was released or given before, or fenced. */
tenure_status tenure_claim_release(tenure_claim* claim, int64_t timeout, bool* released);
/* Releases those of `blocks` that the claim holds. The others keep their offsets. `released` may be NULL. */
tenure_status tenure_claim_release_blocks(tenure_claim* claim, const uint64_t* blocks, size_t count,
                                          int64_t timeout, uint64_t* released);
/* Offers the blocks, with their contents, to a worker of `head` that accepts `tag` within 60 s.
 * If that is refused, the claim stays with the caller. */
tenure_status tenure_claim_give(tenure_claim* claim, unsigned head, const char* tag, int64_t timeout);
/* The same, but the offer stands for `lifetime` nanoseconds, at most 24 hours. */
tenure_status tenure_claim_give_for(tenure_claim* claim, unsigned head, const char* tag, int64_t lifetime,
                                    int64_t timeout);
/* Frees the handle. If it still holds blocks, they are released in the background. */
void tenure_claim_free(tenure_claim* claim);

/* Memory for large reads and writes, which a device on this machine then copies only once: new zeros, or the
 * caller's own shared mapping of a file on tmpfs. Free that one before it is unmapped. */
tenure_status tenure_worker_buffer(tenure_worker* worker, size_t size, tenure_buffer** buffer);
tenure_status tenure_worker_share_memory(tenure_worker* worker, int fd, void* data, size_t size,
                                         tenure_buffer** buffer);
void* tenure_buffer_data(const tenure_buffer* buffer);
void tenure_buffer_free(tenure_buffer* buffer);

#ifdef __cplusplus
}
#endif

#endif /* TENURE_TENURE_C_H_ */
