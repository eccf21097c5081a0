/* Drives the C header on the two-host, 4 GiB cluster in argv[1]. Run by test_capi.py. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tenure/tenure_c.h>

#define CHECK(condition) check((condition), #condition, __LINE__)
#define WAIT TENURE_DEFAULT_TIMEOUT

static void check(bool holds, const char* text, int line) {
  if (holds) return;
  fprintf(stderr, "line %d: not %s; the last error is \"%s\"\n", line, text, tenure_last_error());
  exit(1);
}

/* Has the test do something to the cluster, and waits until it has. */
static void ask_for(const char* action) {
  puts(action);
  fflush(stdout);
  CHECK(getchar() == '\n');
}

static void claims_are_written_read_and_released(tenure_worker* worker) {
  tenure_claim* claim = NULL;
  uint64_t blocks[3] = {0, 0, UINT64_MAX};
  char text[6] = "";
  CHECK(tenure_worker_claim(worker, 3, true, WAIT, &claim) == TENURE_OK);
  CHECK(tenure_claim_blocks(claim, blocks, 2) == 3 && blocks[1] == blocks[0] + 1 && blocks[2] == UINT64_MAX);
  CHECK(tenure_claim_write(claim, TENURE_BLOCK_SIZE - 2, "hello", 5, WAIT) == TENURE_OK);
  CHECK(tenure_worker_store(worker, blocks[1] * TENURE_BLOCK_SIZE, "LL", 2, WAIT) == TENURE_OK);
  CHECK(tenure_claim_read(claim, TENURE_BLOCK_SIZE - 2, text, 5, WAIT) == TENURE_OK &&
        strcmp(text, "heLLo") == 0);
  tenure_permit permit;
  char lent[3] = "";
  CHECK(tenure_claim_permit(claim, 3, &permit) == TENURE_BAD_ARGUMENT);
  CHECK(tenure_claim_permit(claim, 1, &permit) == TENURE_OK && permit.block == blocks[1]);
  CHECK(tenure_worker_store_permitted(worker, permit, 1, "p", 1, WAIT) == TENURE_OK);
  CHECK(tenure_worker_load_permitted(worker, permit, 0, lent, 2, WAIT) == TENURE_OK &&
        strcmp(lent, "Lp") == 0);
  const struct iovec parts[] = {{text + 3, 2}, {NULL, 0}, {text, 3}, {NULL, 1}};
  CHECK(tenure_claim_writev(claim, 7, parts, 3, WAIT) == TENURE_OK);
  CHECK(tenure_claim_readv(claim, 8, parts, 1, WAIT) == TENURE_OK && strcmp(text, "heLoh") == 0);
  CHECK(tenure_claim_writev(claim, 7, parts, 4, WAIT) == TENURE_BAD_ARGUMENT);
  const struct iovec wrapping[] = {{text, 1}, {text, SIZE_MAX}};
  CHECK(tenure_claim_writev(claim, 7, wrapping, 2, WAIT) == TENURE_BAD_ARGUMENT);

  uint64_t count = 0;
  bool released = false;
  CHECK(tenure_claim_release_blocks(claim, blocks, 1, WAIT, &count) == TENURE_OK && count == 1);
  CHECK(tenure_worker_load(worker, blocks[0] * TENURE_BLOCK_SIZE, text, 1, WAIT) == TENURE_NOT_OWNER);
  CHECK(tenure_claim_release(claim, WAIT, &released) == TENURE_OK && released);
  CHECK(tenure_claim_release(claim, WAIT, &released) == TENURE_OK && !released);
  tenure_claim_free(claim);
}

static void a_shared_buffer_is_written_and_read(tenure_worker* worker) {
  const size_t size = 2 * TENURE_BLOCK_SIZE;
  tenure_buffer* buffer = NULL;
  tenure_claim* claim = NULL;
  CHECK(tenure_worker_buffer(worker, 0, &buffer) == TENURE_BAD_ARGUMENT);
  CHECK(tenure_worker_buffer(worker, 2 * size, &buffer) == TENURE_OK);
  CHECK(tenure_worker_claim(worker, 2, false, WAIT, &claim) == TENURE_OK);
  char* const bytes = tenure_buffer_data(buffer);
  CHECK(tenure_worker_share_memory(worker, -1, bytes, size, &buffer) == TENURE_BAD_ARGUMENT);
  for (char round = 1; round < 4; ++round) {
    bytes[size - (size_t)round] = round;
    CHECK(tenure_claim_write(claim, 0, bytes, size, WAIT) == TENURE_OK);
    CHECK(tenure_claim_read(claim, 0, bytes + size, size, WAIT) == TENURE_OK);
    CHECK(memcmp(bytes, bytes + size, size) == 0);
  }
  CHECK(tenure_claim_release(claim, WAIT, NULL) == TENURE_OK);
  tenure_claim_free(claim);
  tenure_buffer_free(buffer);
}

static void many_claims_have_each_its_own_status(tenure_worker* worker) {
  const tenure_claim_request requests[3] = {{1, false, false}, {2049, false, false}, {4, true, false}};
  tenure_claim* claims[3];
  tenure_status statuses[3];
  uint64_t released = 0;
  CHECK(tenure_worker_claim_many(worker, requests, 3, WAIT, claims, statuses) == TENURE_OK);
  CHECK(statuses[0] == TENURE_OK && statuses[1] == TENURE_FULL && claims[1] == NULL);
  CHECK(tenure_claim_blocks(claims[2], NULL, 0) == 4);
  CHECK(tenure_worker_release_many(worker, claims, 3, WAIT, &released) == TENURE_OK && released == 2);
  for (int index = 0; index < 3; ++index) tenure_claim_free(claims[index]);
  CHECK(tenure_worker_claim_many(worker, NULL, 3, WAIT, claims, NULL) == TENURE_BAD_ARGUMENT);
}

static void many_accesses_have_each_its_own_status(tenure_worker* worker) {
  tenure_claim* held = NULL;
  tenure_claim* gone = NULL;
  tenure_status statuses[2];
  char text[3] = "";
  CHECK(tenure_worker_claim(worker, 1, false, WAIT, &held) == TENURE_OK);
  CHECK(tenure_worker_claim(worker, 1, false, WAIT, &gone) == TENURE_OK);
  CHECK(tenure_claim_release(gone, WAIT, NULL) == TENURE_OK);
  const tenure_write writes[] = {{gone, 0, "no", 2}, {held, 5, "kv", 2}, {NULL, 0, "", 0}};
  CHECK(tenure_worker_write_many(worker, writes, 2, WAIT, statuses) == TENURE_OK);
  CHECK(statuses[0] == TENURE_NOT_OWNER && statuses[1] == TENURE_OK);
  CHECK(tenure_worker_write_many(worker, writes + 1, 2, WAIT, statuses) == TENURE_BAD_ARGUMENT);
  CHECK(tenure_worker_write_many(worker, writes, 2, WAIT, NULL) == TENURE_BAD_ARGUMENT);
  const tenure_read reads[] = {{held, 6, text, 1}, {held, 5, text + 1, 1}};
  CHECK(tenure_worker_read_many(worker, reads, 2, WAIT, statuses) == TENURE_OK && statuses[0] == TENURE_OK);
  CHECK(strcmp(text, "vk") == 0);
  CHECK(tenure_claim_release(held, WAIT, NULL) == TENURE_OK);
  tenure_claim_free(held);
  tenure_claim_free(gone);
}

static void a_reserve_gives_claims_that_outlive_it(tenure_worker* worker) {
  tenure_reserve* reserve = NULL;
  tenure_claim* claim = NULL;
  CHECK(tenure_worker_reserve(worker, 0, WAIT, &reserve) == TENURE_BAD_ARGUMENT);
  CHECK(tenure_worker_reserve(worker, 16, WAIT, &reserve) == TENURE_OK);
  CHECK(tenure_reserve_take(reserve, 3, WAIT, &claim) == TENURE_OK &&
        tenure_claim_blocks(claim, NULL, 0) == 3);
  tenure_reserve_free(reserve);
  CHECK(tenure_claim_write(claim, 0, "kv", 2, WAIT) == TENURE_OK);
  tenure_claim_free(claim);
}

typedef struct {
  tenure_claim* claims[1000];
  size_t oldest;
  size_t next;
} cache;

static tenure_claim* evict_oldest(void* context) {
  cache* const held = context;
  return held->oldest < held->next ? held->claims[held->oldest++] : NULL;
}

static void a_cache_replaces_its_oldest(tenure_worker* worker) {
  static cache held;
  tenure_reserve* reserve = NULL;
  const tenure_claim_request request = {16, false, false};
  CHECK(!tenure_claim_late(NULL));
  while (held.next < 200) {
    tenure_claim** const claim = &held.claims[held.next];
    CHECK(tenure_worker_claim_evicting(worker, 16, false, evict_oldest, &held, WAIT, claim) == TENURE_OK);
    CHECK(tenure_worker_claim_many_evicting(worker, &request, 1, evict_oldest, &held, WAIT, claim + 1,
                                            NULL) == TENURE_OK &&
          claim[1] != NULL);
    held.next += 2;
  }
  CHECK(tenure_worker_reserve(worker, TENURE_NO_CAP, WAIT, &reserve) == TENURE_OK);
  for (; held.next < 1000; ++held.next) {
    CHECK(tenure_reserve_take_evicting(reserve, 4, evict_oldest, &held, WAIT, &held.claims[held.next]) ==
          TENURE_OK);
  }
  tenure_reserve_free(reserve);
  CHECK(held.oldest >= 1000 - 512 && held.oldest < 1000 - 256);
  CHECK(tenure_worker_release_many(worker, held.claims + held.oldest, 1000 - held.oldest, WAIT, NULL) ==
        TENURE_OK);
  while (held.oldest < held.next) tenure_claim_free(evict_oldest(&held));
}

static void mistakes_are_statuses(tenure_worker* worker) {
  tenure_claim* claim = NULL;
  CHECK(tenure_worker_claim(worker, 2049, false, WAIT, &claim) == TENURE_FULL);
  CHECK(tenure_worker_claim(worker, 0, false, WAIT, &claim) == TENURE_BAD_ARGUMENT);
  CHECK(tenure_worker_claim(worker, 1, false, -1, &claim) == TENURE_BAD_ARGUMENT);
  CHECK(tenure_worker_claim(worker, 1, false, WAIT, NULL) == TENURE_BAD_ARGUMENT);
  CHECK(tenure_worker_accept(worker, "never", UINT64_MAX, 1000, &claim) == TENURE_UNAVAILABLE &&
        claim == NULL);
  CHECK(tenure_worker_store(worker, 0, NULL, 1, WAIT) == TENURE_BAD_ARGUMENT);
  CHECK(strcmp(tenure_last_error(), "`data` must not be NULL") == 0);
  CHECK(tenure_claim_release(NULL, WAIT, NULL) == TENURE_BAD_ARGUMENT);
  tenure_claim_free(NULL);
  tenure_worker_close(NULL, WAIT);
}

static tenure_claim* handed_over(tenure_worker* giver, tenure_worker* receiver) {
  tenure_claim* claim = NULL;
  char text[3] = "";
  CHECK(tenure_worker_claim(giver, 2, false, WAIT, &claim) == TENURE_OK);
  CHECK(tenure_claim_write(claim, TENURE_BLOCK_SIZE, "kv", 2, WAIT) == TENURE_OK);
  CHECK(tenure_claim_give_for(claim, 1, "kv-42", 0, WAIT) == TENURE_BAD_ARGUMENT);
  CHECK(tenure_claim_give(claim, 9, "kv-42", WAIT) == TENURE_UNAVAILABLE);
  CHECK(tenure_claim_give(claim, 1, "kv-42", WAIT) == TENURE_OK);
  tenure_claim_free(claim);
  CHECK(tenure_worker_accept(receiver, "kv-42", UINT64_MAX, WAIT, &claim) == TENURE_OK);
  CHECK(tenure_claim_read(claim, TENURE_BLOCK_SIZE, text, 2, WAIT) == TENURE_OK && strcmp(text, "kv") == 0);
  return claim;
}

static void give_one_back(const tenure_release_request* request, void* claim) {
  CHECK(request->amount == 2 && request->block_count == 2 && strcmp(request->tag, "") == 0);
  CHECK(tenure_claim_release_blocks(claim, request->blocks, 1, WAIT, NULL) == TENURE_OK);
}

int main(int argc, char** argv) {
  tenure_worker* first = NULL;
  tenure_worker* second = NULL;
  tenure_worker_info info;
  CHECK(argc == 2 && tenure_connect(NULL, NULL, WAIT, &first) == TENURE_OK);
  CHECK(tenure_connect_head(argv[1], 1, "in C", WAIT, &second) == TENURE_OK);
  CHECK(tenure_worker_describe(second, &info) == TENURE_OK && info.head == 1 && info.pool_blocks == 2048);
  claims_are_written_read_and_released(first);
  a_shared_buffer_is_written_and_read(first);
  many_claims_have_each_its_own_status(first);
  many_accesses_have_each_its_own_status(first);
  a_reserve_gives_claims_that_outlive_it(first);
  a_cache_replaces_its_oldest(second);
  mistakes_are_statuses(first);

  tenure_claim* claim = handed_over(first, second);
  CHECK(tenure_worker_on_release_request(second, give_one_back, claim) == TENURE_OK);
  ask_for("release");
  ask_for("fence");
  CHECK(tenure_claim_write(claim, TENURE_BLOCK_SIZE, "late", 4, WAIT) == TENURE_FENCED);

  tenure_worker_close(first, WAIT);
  tenure_worker_close(second, WAIT);
  tenure_claim_free(claim);
  return 0;
}
