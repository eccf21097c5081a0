#include "python_buffer.h"

#include <fmt/format.h>

namespace tenure::python {
namespace {

using namespace py::literals;

// DLPack's ABI. Debian 12's header is too old to have the versioned form, which alone says what is read-only.
struct DlTensor {
  std::byte* data;
  int32_t device_type;
  int32_t device_id;
  int32_t dimensions;
  uint8_t type_code;
  uint8_t bits;
  uint16_t lanes;
  const int64_t* shape;
  const int64_t* strides;  // in elements; null if it is contiguous
  uint64_t byte_offset;
};

struct DlVersioned {
  uint32_t major;
  uint32_t minor;
  void* context;
  void* deleter;
  uint64_t flags;
  DlTensor tensor;
};

constexpr uint64_t kReadOnly = 1;
constexpr uint64_t kCopied = 2;
constexpr uint64_t kPaddedToBytes = 4;
constexpr int32_t kCpu = 1;
constexpr int32_t kPinnedForCuda = 3;
constexpr int32_t kPinnedForRocm = 11;

const char* type_of(py::handle object) { return Py_TYPE(object.ptr())->tp_name; }

bool is_tensor(py::handle object) { return py::hasattr(object, "__dlpack__"); }

// A format is the struct module's, with the names of fields between colons.
bool has_pointers(std::string_view format) {
  bool in_name = false;
  for (const char code : format) {
    in_name ^= code == ':';
    if (!in_name && (code == 'O' || code == 'z' || code == 'P' || code == '&')) return true;
  }
  return false;
}

// A ctypes format leaves out the fields of unions, of packed structures and of bases. ctypes documents these
// names, for all their underscores.
bool ctype_has_pointers(const py::module_& ctypes, py::handle type) {
  const auto is = [&](const char* kind) {
    return PyObject_IsSubclass(type.ptr(), ctypes.attr(kind).ptr()) == 1;
  };
  if (is("Array")) return ctype_has_pointers(ctypes, type.attr("_type_"));
  if (is("_SimpleCData")) return py::str("OzZP").contains(type.attr("_type_"));
  if (!is("Structure") && !is("Union")) return is("_Pointer") || is("_CFuncPtr");
  for (const py::handle base : type.attr("__mro__")) {
    for (const py::handle field : py::getattr(base, "_fields_", py::tuple())) {
      if (ctype_has_pointers(ctypes, field[py::int_(1)])) return true;
    }
  }
  return false;
}

bool is_ctypes_with_pointers(py::handle object) {
  if (PyMemoryView_Check(object.ptr())) object = PyMemoryView_GET_BASE(object.ptr());
  // Its classes have classes of their own, which spares the usual buffers any look-up.
  if (!object || PyType_CheckExact(py::type::handle_of(object).ptr())) return false;
  const auto ctypes = py::reinterpret_steal<py::module_>(PyImport_GetModule(py::str("ctypes").ptr()));
  return ctypes && ctype_has_pointers(ctypes, py::type::handle_of(object));
}

py::object export_tensor(py::handle object) {
  try {
    return object.attr("__dlpack__")("max_version"_a = py::make_tuple(1, 1));
  } catch (const py::error_already_set& error) {
    if (!error.matches(PyExc_TypeError)) throw;
    return object.attr("__dlpack__")();  // as DLPack asks of us, for producers from before version 1
  }
}

uint64_t contiguous_elements(const DlTensor& tensor) {
  int64_t elements = 1;
  bool contiguous = true;
  for (int32_t axis = tensor.dimensions - 1; axis >= 0; --axis) {
    contiguous &= tensor.strides == nullptr || tensor.shape[axis] == 1 || tensor.strides[axis] == elements;
    elements *= tensor.shape[axis];
  }
  if (!contiguous && elements > 0) {
    throw py::value_error("the tensor is not contiguous: copy it first, as its contiguous() does");
  }
  return elements;
}

// PyTorch adds a slice's offset even to a null pointer, and lets a storage shrink under its tensors.
bool lies_in_its_storage(py::handle tensor, std::span<std::byte> bytes) {
  if (!py::hasattr(tensor, "untyped_storage")) return true;
  try {
    const py::object storage = tensor.attr("untyped_storage")();
    const auto start = storage.attr("data_ptr")().cast<uintptr_t>();
    const uintptr_t end = reinterpret_cast<uintptr_t>(bytes.data()) + bytes.size();
    return start != 0 && end - start <= storage.attr("nbytes")().cast<size_t>();
  } catch (const py::error_already_set& error) {
    if (!error.matches(PyExc_RuntimeError)) throw;
    return false;
  }
}

}  // namespace

void PythonBuffer::Release::operator()(Py_buffer* view) const {
  PyBuffer_Release(view);
  delete view;
}

PythonBuffer PythonBuffer::to_fill(py::handle object) {
  PythonBuffer buffer(object);
  if (buffer.read_only_) {
    throw py::type_error(fmt::format("cannot read into a read-only {}: pass a bytearray or a writable array",
                                     type_of(object)));
  }
  return buffer;
}

PythonBuffer::PythonBuffer(py::handle object) {
  PyObject_CheckBuffer(object.ptr()) == 0 && is_tensor(object) ? open_tensor(object) : open_buffer(object);
}

void PythonBuffer::open_buffer(py::handle object) {
  view_.reset(new Py_buffer{});
  bool pointers = false;
  if (PyObject_GetBuffer(object.ptr(), view_.get(), PyBUF_RECORDS_RO) == 0) {
    pointers = (view_->format != nullptr && has_pointers(view_->format)) || is_ctypes_with_pointers(object);
  } else {  // some of NumPy's types have no format, such as times and bfloat16
    PyErr_Clear();
    if (PyObject_GetBuffer(object.ptr(), view_.get(), PyBUF_STRIDES) != 0) {
      const py::error_already_set error;
      if (is_tensor(object)) return open_tensor(object);  // its buffer protocol may lack its type
      throw py::error_already_set(error);
    }
    pointers = py::bool_(py::getattr(py::getattr(object, "dtype", py::none()), "hasobject", py::none()));
  }
  if (pointers) {
    throw py::type_error(fmt::format(
        "this {} holds pointers to objects, not their bytes: serialize it, or pass a list of its arrays",
        type_of(object)));
  }
  if (PyBuffer_IsContiguous(view_.get(), 'C') == 0) {
    throw py::value_error("the buffer is not C-contiguous: copy it first, as numpy.ascontiguousarray does");
  }
  bytes_ = {static_cast<std::byte*>(view_->buf), static_cast<size_t>(view_->len)};
  read_only_ = view_->readonly != 0;
}

void PythonBuffer::open_tensor(py::handle object) {
  if (py::hasattr(object, "is_neg") && py::bool_(object.attr("is_neg")()))  // which DLPack cannot say
    throw py::value_error("the tensor's negation is still lazy: copy it first, as its resolve_neg() does");
  capsule_ = export_tensor(object);
  const bool versioned = PyCapsule_IsValid(capsule_.ptr(), "dltensor_versioned") != 0;
  const void* exported = PyCapsule_GetPointer(capsule_.ptr(), versioned ? "dltensor_versioned" : "dltensor");
  if (exported == nullptr) throw py::error_already_set();
  const auto* header = static_cast<const DlVersioned*>(exported);
  if (versioned && header->major != 1) {
    throw py::type_error(fmt::format("this {} has DLPack {}, and not 1", type_of(object), header->major));
  }
  const uint64_t flags = versioned ? header->flags : 0;
  const DlTensor& tensor = versioned ? header->tensor : *static_cast<const DlTensor*>(exported);
  if (tensor.device_type != kCpu && tensor.device_type != kPinnedForCuda &&
      tensor.device_type != kPinnedForRocm) {
    throw py::value_error(
        "the tensor is not in the CPU's memory: to send it, pass its cpu(); to fill it, read into a CPU "
        "tensor, "
        "best a pinned one, and then copy_() that into it");
  }
  const uint64_t bits = uint64_t{tensor.bits} * tensor.lanes;
  const uint64_t stored_bits = (flags & kPaddedToBytes) != 0 ? (bits + 7) / 8 * 8 : bits;
  const uint64_t size = (contiguous_elements(tensor) * stored_bits + 7) / 8;
  if (size > 0 &&
      (tensor.data == nullptr || !lies_in_its_storage(object, {tensor.data + tensor.byte_offset, size}))) {
    throw py::value_error(
        "the tensor has a shape but no memory, as one that is freed, fake or all zeros may");
  }
  bytes_ = size == 0 ? std::span<std::byte>() : std::span(tensor.data + tensor.byte_offset, size);
  read_only_ = (flags & (kReadOnly | kCopied)) != 0;
}

}  // namespace tenure::python
