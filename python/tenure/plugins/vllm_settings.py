"""What decides the KV that a vLLM engine computes."""

from __future__ import annotations

import os
import sys
from typing import Any

from tenure.plugins import digest, version_of
from tenure.plugins.settings import PLAIN_LOADING, Harmless, name_of, of_callers, variables

_HARMLESS = Harmless(
    {
        "": """instance_id shutdown_timeout optimization_level performance_mode compilation_config
            scheduler_config observability_config profiler_config structured_outputs_config reasoning_config
            kv_transfer_config kv_events_config ec_transfer_config ec_manager_config weight_transfer_config
            offload_config""",
        "*model_config": """model_weights served_model_name hf_config_path hf_token tokenizer* seed
            skip_tokenizer_init allowed_*media_* *max_model_len enforce_eager *logprobs* *generation_config
            logits_processor* renderer_num_workers enable_sleep_mode enable_cumem_allocator""",
        "*_config": "_name_or_path transformers_version",
        "multimodal_config": "mm_processor_cache_* mm_shm_cache_* skip_mm_profiling",
        "cache_config": """gpu_memory_utilization swap_space num_*_blocks* kv_cache_memory_bytes
            kv_cache_size_tokens kv_cache_max_concurrency cpu_kvcache_space_bytes cpu_offload_*
            kv_offloading_*""",
        "*parallel_config": """data_parallel_* *_port _*_port_list master_addr rank node_rank nnodes
            _api_process_* numa_bind* assigned_physical_gpu_ids ray_* placement_group *_timeout_seconds
            distributed_executor_backend max_parallel_loading_workers *fault_tolerance*""",
        "*load_config": f"""{PLAIN_LOADING} download_dir use_tqdm_on_load pt_load_map_location
            safetensors_load_strategy=lazy safetensors_load_strategy=eager
            safetensors_load_strategy=prefetch""",
        "device_config": "device",
        "lora_config": "max_loras max_cpu_loras",
        "kv_cache_config": "*num_blocks* kv_cache_tensors",
    }
)
_HARMLESS_VARIABLES = """
    *_ROOT VLLM_RPC_BASE_PATH VLLM_XLA_CACHE_PATH VLLM_ASSETS_CACHE VLLM_MEDIA_CACHE* VLLM_TUNED_CONFIG_FOLDER
    VLLM_OBJECT_STORAGE_SHM_BUFFER_NAME VLLM_RAY_* VLLM_DP_SIZE VLLM_ELASTIC_EP_SCALE_UP_LAUNCH *_USAGE_*
    VLLM_DO_NOT_TRACK VLLM_WORKER_MULTIPROC_METHOD VLLM_ENABLE_V1_MULTIPROCESSING VLLM_SERVER_DEV_MODE
    VLLM_CPU_KVCACHE_SPACE VLLM_CPU_OMP_THREADS_BIND VLLM_HTTP_* *_CUDA_COMPATIBILITY* VLLM_SYSTEM_START_DATE
"""


class Engine:
    """To be made while vLLM makes its connector, which has both configs."""

    def __init__(self, vllm_config: Any, kv_cache_config: Any) -> None:
        if vllm_config is None and "vllm.config" in sys.modules:
            raise ValueError(
                "cannot find this vLLM's settings, so a server with others might read its chunks: upgrade "
                "Tenure, or use an earlier vLLM"
            )
        self._name = name_of(_settings(vllm_config, kv_cache_config))
        # The engine's label for its weights, which an update that keeps the caches may still change.
        core = of_callers("self", having="get_weight_version")
        self._weight_version = getattr(core, "get_weight_version", lambda: None)
        self._version = self._weight_version()

    def name(self) -> str:
        """The same for engines that compute the same KV from one checkpoint."""
        if (version := self._weight_version()) != self._version:
            self._version = version
            self.forget_weights()
        return self._name

    def forget_weights(self) -> None:
        """Nothing names the new ones: two runs from one checkpoint may number their updates alike."""
        self._name = digest(os.urandom(16).hex())


def _settings(config: Any, kv_cache_config: Any) -> dict[str, str]:
    settings = _HARMLESS.others_in(config) | _HARMLESS.others_in({"kv_cache_config": kv_cache_config})
    if {"'longrope'", "'su'"} & {*settings.values()}:  # whose factors go by the length
        settings["max_model_len"] = str(getattr(config.model_config, "max_model_len", None))
    platform = getattr(sys.modules.get("vllm.platforms"), "current_platform", None)
    settings["fp8"] = str(getattr(platform, "fp8_dtype", lambda: None)())  # AMD has its own kind
    return settings | variables(("VLLM_",), _HARMLESS_VARIABLES) | {"version": str(version_of("vllm"))}
