"""Which objects' memory the binding takes: tensors through DLPack, and nothing that holds pointers."""

import asyncio
import copy
import ctypes
import mmap
import pickle
import sys

import numpy as np
import pytest

import tenure


@pytest.fixture
def worker(one_cluster):
    return one_cluster.connect()


class Tensor:
    """Has DLPack from before version 1, and no buffer protocol."""

    def __init__(self, array):
        self.array = array

    def __dlpack__(self, stream=None):
        return self.array.__dlpack__()


class Versioned(ctypes.Structure):
    """DLManagedTensorVersioned, of one dimension, over a bytearray."""

    _fields_ = (
        *[(name, ctypes.c_uint32) for name in ("major", "minor")],
        *[(name, ctypes.c_uint64) for name in ("context", "deleter", "flags", "data")],
        *[(name, ctypes.c_int32) for name in ("device_type", "device_id", "ndim")],
        *[(name, ctypes.c_uint8) for name in ("code", "bits")],
        ("lanes", ctypes.c_uint16),
        ("shape", ctypes.POINTER(ctypes.c_int64)),
        *[(name, ctypes.c_uint64) for name in ("strides", "byte_offset")],
    )


class VersionedTensor:
    NAME = b"dltensor_versioned"

    def __init__(self, memory, elements, **fields):
        self.memory = (ctypes.c_ubyte * len(memory)).from_buffer(memory)
        usual = {"major": 1, "device_type": 1, "ndim": 1, "code": 4, "bits": 16, "lanes": 1}  # bfloat16
        shape = ctypes.pointer(ctypes.c_int64(elements))
        self.exported = Versioned(data=ctypes.addressof(self.memory), shape=shape, **usual | fields)

    def __dlpack__(self, max_version):
        kinds = ctypes.py_object, ctypes.c_void_p, ctypes.c_char_p, ctypes.c_void_p
        new_capsule = ctypes.PYFUNCTYPE(*kinds)(("PyCapsule_New", ctypes.pythonapi))
        return new_capsule(ctypes.addressof(self.exported), self.NAME, None)


def test_a_tensor_goes_in_and_out_in_place_and_is_let_go(one_cluster, worker, open_cache):
    claim = worker.claim()
    source = np.arange(2 * 3 * 4, dtype=np.float16).reshape(2, 3, 4)
    target = np.zeros_like(source)
    references = sys.getrefcount(source), sys.getrefcount(target)
    claim.write(0, [Tensor(source[:1]), Tensor(source[:0]), Tensor(source[1:])])
    assert claim.read_into(0, Tensor(target)) == source.nbytes
    assert (target == source).all()

    cache = open_cache(one_cluster)
    assert cache.set("key", Tensor(source[1]))
    assert cache.get_into("key", Tensor(target[0])) == source[1].nbytes
    assert (target[0] == source[1]).all()

    asyncio.run(tenure.aio.Claim(claim).read_into(0, Tensor(target)))
    assert (target == source).all()
    assert (sys.getrefcount(source), sys.getrefcount(target)) == references


def test_a_tensor_whose_buffer_protocol_fails_goes_by_dlpack(worker):
    class Both(mmap.mmap):
        __dlpack__ = Tensor(np.full(3, 7, np.uint8)).__dlpack__

    claim, both = worker.claim(), Both(-1, 1)
    both.close()
    claim.write(0, both)
    assert claim.read(0, 4) == bytes([7, 7, 7, 0])


def test_a_versioned_tensor_has_the_size_that_its_type_gives(worker):
    claim = worker.claim()
    claim.write(0, b"0123456789")
    for fields, expected in [
        ({}, b"01234567.."),
        ({"byte_offset": 2, "device_type": 3}, b"..01234567"),
        ({"bits": 4}, b"01........"),
        ({"bits": 4, "lanes": 2}, b"0123......"),
        ({"bits": 4, "flags": 4}, b"0123......"),
    ]:
        memory = bytearray(b"." * 10)
        claim.read_into(0, VersionedTensor(memory, 4, **fields))
        assert memory == expected


def test_a_tensor_that_cannot_be_used_in_place_is_refused(worker):
    claim = worker.claim()
    memory = bytearray(b"12345678")
    for error, words, tensor in [
        (ValueError, "not contiguous", Tensor(np.ones((8, 8)).T)),
        (ValueError, "not contiguous", Tensor(np.ones(8)[::2])),
        (ValueError, "CPU", VersionedTensor(memory, 4, device_type=2)),
        (TypeError, "read-only", VersionedTensor(memory, 4, flags=1)),
        (TypeError, "read-only", VersionedTensor(memory, 4, flags=2)),
        (TypeError, "DLPack 2", VersionedTensor(memory, 4, major=2)),
    ]:
        with pytest.raises(error, match=words):
            claim.read_into(0, tensor)
    claim.write(0, VersionedTensor(memory, 4, flags=1))
    assert claim.read(0, 8) == memory == b"12345678"


def test_memory_that_holds_pointers_is_refused(one_cluster, worker, open_cache):
    claim, cache = worker.claim(), open_cache(one_cluster)
    cache.set("key", bytes(8))
    objects = np.empty(2, object)
    for buffer in [
        objects,
        memoryview(objects),
        np.zeros(2, [("number", "i4"), ("thing", "O")]),
        np.zeros(2, [("when", "M8[s]"), ("thing", "O")]),
        (ctypes.py_object * 2)(),
        (ctypes.c_char_p * 2)(),
    ]:
        for call, where in (
            (claim.write, 0),
            (claim.read_into, 0),
            (cache.set, "key"),
            (cache.get_into, "key"),
        ):
            with pytest.raises(TypeError, match="pointers"):
                call(where, buffer)
    for buffer in np.ones(2, [("Oz&", "i4")]), np.ones(2, "M8[s]"), np.ones(2, complex):
        claim.write(0, buffer)
        assert claim.read(0, buffer.nbytes) == buffer.tobytes()


def test_no_handle_can_be_pickled_or_copied(one_cluster, worker, open_cache):
    handles = [worker, worker.claim(), worker.reserve(4), worker.release_requests()]
    for handle in [*handles, tenure.Fabric(one_cluster.dir), open_cache(one_cluster)]:
        for protocol in range(pickle.HIGHEST_PROTOCOL + 1):
            with pytest.raises(TypeError, match="cannot pickle"):
                pickle.dumps(handle, protocol)
        with pytest.raises(TypeError, match="cannot pickle"):
            copy.deepcopy(handle)


def test_release_blocks_takes_a_range_of_any_length(worker):
    claim = worker.claim(4, contiguous=True)
    first = claim.blocks[0]
    assert claim.release_blocks(range(first + 1, 1 << 40, 2)) == 2
    assert claim.release_blocks([first, first, first + 1, 1 << 40]) == 1
    assert claim.held_blocks == [first + 2]
    assert asyncio.run(tenure.aio.Claim(claim).release_blocks(range(1 << 40))) == 1


def test_unavailable_says_whether_memory_was_short(configure):
    cluster = configure(transport="tcp")
    cluster.set_config("device", 0, memory_budget="8MiB")
    cluster.overcommit()
    worker = cluster.start().connect()
    claim = worker.claim(16)
    with pytest.raises(tenure.Unavailable) as short:
        claim.write(0, b"x" * claim.size)
    worker.close()
    with pytest.raises(tenure.Unavailable) as closed:
        worker.claim()
    assert (pickle.loads(pickle.dumps(short.value)).reason, closed.value.reason) == ("memory", "")
