# Prompts, ranks and switches in the plug-ins

No serving stack was run for any of this but the last section. What they do was read in their source, at the versions that `docs/cache.md` lists.

## Evicting from the tail

A stack uses a prompt's pages from the first to the last, so the first was the least recently used, and without it the rest is useless.
A prompt of 90 pages that must lose two now keeps a usable prefix of 88.

| Option | Why not, or why |
|---|---|
| Let the cache itself treat the first key of a batch as the newest | It changes the order of eviction for every user, and a prompt comes in several batches |
| Parent links in the index | Exact, but a new format, and only some stacks say what a page's parent is |
| The plug-ins use a batch backwards, and then the pages before it | Chosen. It costs a touch for each earlier page in each batch |

LMCache and vLLM look a whole prompt up before they move parts of it, so the plug-ins remember the latest 65,536 keys of their lookups.
SGLang looks up in batches too, and names the earlier pages only with `hicache_storage_pass_prefix_keys`.

## One namespace

The plug-ins hashed the rank and the layout into the namespace. Eight ranks then held eight times `capacity`, and no `Cache` could name
the namespace to clear it. Those facts now begin each key. At first the pages under the old names simply missed, which emptied every server's cache on upgrade.

| Option for the old pages | Why not, or why |
|---|---|
| Keep the old namespaces, and divide `capacity` by the ranks | Wrong for several layouts or servers, and still nothing can name the pages to clear them |
| Rename them all when a plug-in opens | The index holds only keyed hashes, so the new keys cannot be computed |
| Move each page when it is loaded | A load would then evict, and take the page from servers that are not yet upgraded |
| Look in the old namespace after a miss, and read the page there | Chosen. A miss costs one more look at the index. The old pages stay outside `capacity` and the namespace's `clear()` |

A launch line without `interface_v1` stored flat tensors, whose bytes are in another order. Those pages were loaded through a tensor.
Version 0.4.0 dropped this look-up, because the old keys [could give wrong hits](bugs/vllm-shares-chunks-across-byte-layouts.md).

## Sockets with one stem

A keeper's files were named by its socket's stem, so `agent.0` and `agent.1` shared one. Naming them by the whole socket lost the cache of a
lone `agent.0` on upgrade, and still joined `agent` and `agent.sock`. Looking for other sockets would change the answer whenever an agent
restarts. So the first socket records its claim to the stem in a symbolic link, which is made atomically, and only later ones get other names.

## A load that fails in vLLM

vLLM repeats a load for as long as the lookup hits. Deleting the key would end that, but would turn one timeout into a loss for every server
on the host. The tier instead misses that key for 10 s.

## An MLA model with an ordinary draft model

For such a model SGLang lets only rank 0 store the draft pool in a dynamic backend, though each rank has its own heads. Sharing rank 0's pages
would give wrong bytes, and the other ranks never hand theirs over. The plug-in refuses the pair.

## `interface_v1`

It was off unless the launch line set it, only because that is SGLang's default. It spares each page a copy through a tensor, and the other pools
already move that way. SGLang reads it from the same dictionary after it has made the backend, so the plug-in turns it on there. Its gain inside SGLang is not measured.

## Real LMCache servers on three hosts

Each host of a pool with two devices, all on one machine and over TCP, had an `lmcache server` (commit `70319cd4`, on CPU). LMCache's benchmark client was the engine, and compared the checksums of all that it loaded.
The plug-in needed no change, and the audit passed. One run each, and a second of the first column.

| Chunks of 2 MiB that hit | Shared | Shared, two ranks | Private |
|---|---|---|---|
| Host 0 stores ten prompts of 8 chunks | 0 of 80 | 0 | 0 |
| Host 1 continues each to 12 | 80 of 80 | 80 | 0 |
| Host 0 looks those up | 120 of 120 | 120 | 80 |
| Both servers are killed, and a new one on host 2 looks them up | 120 of 120 | 120 | 0 |
