"""One host prefills, and another decodes. Usage: prefill_and_decode.py CLUSTER_FOLDER"""

import sys

from small_llama import NAMESPACE, PROMPT, serve, serve_on_host

from tenure.cache import Cache

if __name__ == "__main__":
    directory = sys.argv[1]
    with Cache(directory, 0, namespace=NAMESPACE, shared=True) as cache:
        cache.clear()
    prefill = serve_on_host(directory, 0, 0, shared=True)
    print(f"prefill on host 0: {prefill.hits} of {prefill.pages} pages hit")
    decode = serve_on_host(directory, 1, 16, shared=True)
    same = decode.logits == serve(PROMPT, 16, None).logits
    print(f"decode on host 1: {decode.hits} of {decode.pages} pages hit; same logits: {same}")
