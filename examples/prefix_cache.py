"""A prompt's KV outlives the process that computed it. Usage: prefix_cache.py CLUSTER_FOLDER"""

import sys

from small_llama import NAMESPACE, PROMPT, serve, serve_on_host

from tenure.cache import Cache

if __name__ == "__main__":
    directory = sys.argv[1]
    with Cache(directory, 0, namespace=NAMESPACE) as cache:
        cache.clear()
    expected = serve(PROMPT, 4, None).logits
    for name in ("first process", "second process"):
        answer = serve_on_host(directory, 0, 4, shared=False)
        print(f"{name}: {answer.hits} of {answer.pages} pages hit; same logits: {answer.logits == expected}")
