#include <stdio.h>
#include <tenure/tenure_c.h>

int main(void) {
  tenure_worker* worker = NULL;
  tenure_claim* claim = NULL;
  if (tenure_connect(NULL, "outside", TENURE_DEFAULT_TIMEOUT, &worker) != TENURE_OK ||
      tenure_worker_claim(worker, 3, false, TENURE_DEFAULT_TIMEOUT, &claim) != TENURE_OK) {
    fprintf(stderr, "%s\n", tenure_last_error());
    return 1;
  }
  printf("%zu\n", tenure_claim_blocks(claim, NULL, 0));
  tenure_claim_free(claim);
  tenure_worker_close(worker, TENURE_DEFAULT_TIMEOUT);
  return 0;
}
