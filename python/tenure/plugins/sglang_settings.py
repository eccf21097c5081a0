"""What decides the KV that an SGLang server computes."""

from __future__ import annotations

import contextlib
import os
import sys
from typing import Any

from tenure.plugins import digest, version_of
from tenure.plugins.settings import (
    PLAIN_LOADING,
    Harmless,
    is_called_by,
    name_of,
    of_callers,
    parts_of,
    variables,
)

_PLACES = """
    host port *_port *_ports *_ip *_addr *_urls *_endpoint *_ib_device *_socket *_ipc_name nnodes node_rank
    base_gpu_id gpu_id_step numa_node use_ray dp_size load_balance_method *_timeout random_seed
"""
# The namespace names the weights, wherever they lie. `model_config` is derived from the arguments.
_LOADING = f"""
    {PLAIN_LOADING} model_path served_model_name model_config download_dir model_checksum weight_loader_*
    remote_instance_weight_loader_* modelopt_checkpoint_save_path modelopt_export_path
"""
_SERVING = """
    *tokenizer* *api_key ssl_* fastapi_root_path *grpc_mode sidecar* *warmup* *chat_template*
    completion_template file_storage_path enable_cache_report reasoning_parser tool_call_parser
    tool_server sampling_* preferred_sampling_params grammar_backend stream_* allow_auto_truncate
    custom_sigquit_handler
"""
_REPORTS = """
    log_* *_log_* *_logging *metrics* extra_metric_labels bucket_* *_buckets enable_trace trace_modules
    crash_dump_folder show_time_cost kv_events_config stat_loggers gc_*
"""
# SGLang derives several of these from the GPU's memory.
_SCHEDULING = """
    mem_fraction_static max_running_requests max_queued_requests max_total_tokens max_prefill_tokens
    chunked_prefill_size prefill_max_requests pp_max_micro_batch_size schedule_* *priority* sleep_on_idle
    radix_eviction_policy swa_full_tokens_ratio max_mamba_cache_size mamba_full_memory_ratio *cuda_graph*
    hicache_ratio hicache_size hicache_write_policy hicache_storage_* disaggregation_* watchdog_*
"""
_HARMLESS = Harmless({"": _PLACES + _LOADING + _SERVING + _REPORTS + _SCHEDULING})
_HARMLESS_VARIABLES = """
    SGLANG_RUN_ID SGLANG_DISTRIBUTED_INIT_METHOD_OVERRIDE SGLANG_BLOCK_NONZERO_RANK_CHILDREN SGLANG_ZMQ_*
    *_NUMA_* SGLANG_SET_CPU_AFFINITY SGLANG_LOCAL_IP_NIC SGLANG_OTLP_* SGLANG_GRPC_* SGLANG_PROFILE_*
"""


class Server:
    """To be made while SGLang's cache controller makes its backend."""

    def __init__(self) -> None:
        self.arguments = _arguments()
        settings = _HARMLESS.others_in(self.arguments) | {"version": str(version_of("sglang"))}
        self._name = name_of(settings | variables(("SGLANG_", "SGL_"), _HARMLESS_VARIABLES))
        self._flushes = _Flushes.of(of_callers("self", having="storage_stop_event"))
        # The ranks of one replica must agree on the name after a flush, and nobody else may have it.
        is_alone = all(self.arguments.get(name) in (None, 1) for name in ("dp_size", "attn_dp_size"))
        self._run = (is_alone and os.environ.get("SGLANG_RUN_ID")) or os.urandom(16).hex()

    def name(self) -> str:
        """The same for servers that compute the same KV from one checkpoint."""
        return digest(self._name, self._run, self._flushes.count) if self._flushes.count else self._name


class _Flushes:
    """A flush is how SGLang follows an update of its weights. It resets the controller and tells no backend,
    so this takes the place of the controller's `reset`, and stays there for any later backend.
    """

    def __init__(self, reset: Any) -> None:
        self._reset, self.count = reset, 0

    @classmethod
    def of(cls, controller: Any) -> _Flushes:
        if not hasattr(controller, "reset"):  # outside a server
            return cls(None)
        if not isinstance(controller.reset, cls):
            controller.reset = cls(controller.reset)
        flushes: _Flushes = controller.reset
        return flushes

    def __call__(self, *arguments: object, **options: object) -> Any:
        try:
            return self._reset(*arguments, **options)  # which ends the transfers under the old name
        finally:
            self.count += is_called_by("flush_cache")  # a start resets it too


def _arguments() -> dict[str, Any]:
    """A backend is not given them, but it runs in a process that has them."""
    found = None
    for module, name in [("runtime_context", "get_server_args"), ("server_args", "get_global_server_args")]:
        if get := getattr(sys.modules.get(f"sglang.srt.{module}"), name, None):
            with contextlib.suppress(ValueError):  # outside a server
                found = get()
            break
    found = found or of_callers("server_args")
    resolved = getattr(found, "resolved_dict", None)  # where the fields hold only what was typed
    arguments = resolved() if resolved else parts_of(found) or {}
    if not arguments and "sglang.srt.managers.scheduler" in sys.modules:
        raise ValueError(
            "cannot find this SGLang's arguments, so a server with others might read its pages: upgrade "
            "Tenure, or use an earlier SGLang"
        )
    return {name: value for name, value in arguments.items() if name[0] != "_"}
