/* Makes calls from an exit handler that is older than its first connection and its first failure. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "tenure/tenure_c.h"

static const int64_t kPatient = 60000000000;
static tenure_worker* worker;
static tenure_claim* claim;

static void check(tenure_status status) {
  if (status == TENURE_OK) return;
  fprintf(stderr, "%s\n", tenure_last_error());
  _Exit(1);
}

/* One of these would get the memory of the earlier failure's text, if that had been freed. */
static void fail_beside_fresh_memory(void) {
  enum { kCount = 32, kStep = 16 };
  char* fresh[kCount];
  char byte = 0;
  for (size_t at = 0; at < kCount; ++at) fresh[at] = memset(malloc((at + 1) * kStep), 'x', kStep);
  if (tenure_claim_read(claim, 0, &byte, 1, kPatient) != TENURE_NOT_OWNER) _Exit(3);
  if (strstr(tenure_last_error(), "given away") == NULL) _Exit(4);
  for (size_t at = 0; at < kCount; ++at) {
    if (fresh[at][0] != 'x') _Exit(5);
    free(fresh[at]);
  }
}

static void save(void) {
  check(tenure_claim_write(claim, 0, "state", 5, kPatient));
  check(tenure_claim_give(claim, 1, "state", kPatient));
  fail_beside_fresh_memory();
  tenure_claim_free(claim);
  tenure_worker_close(worker, kPatient);
}

int main(int count, char** arguments) {
  if (count != 2 || atexit(save) != 0) return 2;
  check(tenure_connect_head(arguments[1], 0, NULL, kPatient, &worker));
  if (tenure_worker_claim(worker, 65536, false, kPatient, &claim) != TENURE_FULL) return 2;
  check(tenure_worker_claim(worker, 1, false, kPatient, &claim));
  return 0;
}
