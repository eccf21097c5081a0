"""A small Llama with random weights, so nothing is downloaded, and a server for it with a prefix cache."""

import hashlib
import multiprocessing
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass

import torch
from transformers import DynamicCache, LlamaConfig, LlamaForCausalLM

from tenure.cache import Cache

NAMESPACE = "small-llama-seed0-bf16"  # it must name the exact weights and the type of the KV
LAYERS, HEADS, WIDTH = 4, 4, 32
PAGE = 64  # tokens in one cached value
PROMPT = [(7 * index * index + index) % 1000 for index in range(1050)]


@dataclass
class Answer:
    pages: int
    hits: int
    logits: list[list[float]]  # of each token that was generated


def load_model() -> LlamaForCausalLM:
    torch.manual_seed(0)
    config = LlamaConfig(
        vocab_size=1000,
        hidden_size=8 * WIDTH,
        intermediate_size=512,
        num_hidden_layers=LAYERS,
        num_attention_heads=8,
        num_key_value_heads=HEADS,
    )
    return LlamaForCausalLM(config).to(torch.bfloat16).eval().requires_grad_(False)


def forward(
    model: LlamaForCausalLM, tokens: list[int], kv: torch.Tensor | None
) -> tuple[torch.Tensor, torch.Tensor]:
    """The last token's logits, and all the KV as [layer, K or V, head, token, width]."""
    past = DynamicCache()
    for index, layer in enumerate([] if kv is None else kv):
        past.update(layer[0][None], layer[1][None], index)
    logits = model(torch.tensor([tokens]), past_key_values=past, use_cache=True).logits[0, -1]
    return logits, torch.stack([torch.stack([layer.keys[0], layer.values[0]]) for layer in past.layers])


def page_keys(tokens: list[int]) -> Iterator[bytes]:
    """A page's key covers every token up to its end. The last token is always computed."""
    running = hashlib.sha256()
    for start in range(0, (len(tokens) - 1) // PAGE * PAGE, PAGE):
        running.update(repr(tokens[start : start + PAGE]).encode())
        yield running.digest()


def serve(prompt: list[int], steps: int, cache: Cache | None) -> Answer:
    model, keys = load_model(), list(page_keys(prompt))
    pages = [torch.empty(LAYERS, 2, HEADS, PAGE, WIDTH, dtype=torch.bfloat16) for _ in keys]
    sizes = [] if cache is None else cache.get_many_into(keys, pages, exact=True)
    hits = [*sizes, None].index(None)  # no page is of use without those before it
    kv = torch.cat(pages[:hits], dim=3) if hits else None

    if hits < len(keys):
        _, computed = forward(model, prompt[hits * PAGE : len(keys) * PAGE], kv)
        kv, pages = computed, [page.contiguous() for page in computed.split(PAGE, dim=3)]
        if cache is not None:  # the first page goes in last, so that it is evicted last
            cache.set_many(reversed(list(zip(keys[hits:], pages[hits:], strict=True))))

    answer, tokens = Answer(len(keys), hits, []), prompt[len(keys) * PAGE :]
    for _ in range(steps):
        logits, kv = forward(model, tokens, kv)
        answer.logits.append(logits.tolist())
        tokens = [int(logits.argmax())]
    return answer


def serve_on_host(directory: str, head: int, steps: int, *, shared: bool) -> Answer:
    """In a new process, so nothing passes between two calls but through the pool."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as process:
        return process.submit(_serve_with_cache, directory, head, steps, shared).result()


def _serve_with_cache(directory: str, head: int, steps: int, shared: bool) -> Answer:
    with Cache(directory, head, namespace=NAMESPACE, shared=shared, timeout=10) as cache:
        return serve(PROMPT, steps, cache)
