/* Hands its claim over from an exit handler that is older than its first connection. */
#include <stdio.h>
#include <stdlib.h>

#include "tenure/tenure_c.h"

static const int64_t kPatient = 60000000000;
static tenure_worker* worker;
static tenure_claim* claim;

static void check(tenure_status status) {
  if (status == TENURE_OK) return;
  fprintf(stderr, "%s\n", tenure_last_error());
  _Exit(1);
}

static void save(void) {
  check(tenure_claim_write(claim, 0, "state", 5, kPatient));
  check(tenure_claim_give(claim, 1, "state", kPatient));
  tenure_claim_free(claim);
  tenure_worker_close(worker, kPatient);
}

int main(int count, char** arguments) {
  if (count != 2 || atexit(save) != 0) return 2;
  check(tenure_connect_head(arguments[1], 0, NULL, kPatient, &worker));
  check(tenure_worker_claim(worker, 1, false, kPatient, &claim));
  return 0;
}
