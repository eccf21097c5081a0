// While the interpreter exits, Python before 3.14 ends a daemon thread with pthread_exit wherever it next
// asks for the GIL. Any call into Python may do so, if only to collect garbage. Unwinding the binding's
// frames from there would touch Python's objects without the GIL, so such a thread sleeps instead until the
// process is gone.
//
// The C++ ABI has the unwinder call a frame's personality routine before any of its destructors. The linker's
// --wrap puts this one in its place, for the frames of this module alone.
#include <unistd.h>
#include <unwind.h>

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" {

using Personality = _Unwind_Reason_Code(int, _Unwind_Action, _Unwind_Exception_Class, _Unwind_Exception*,
                                        _Unwind_Context*);
Personality __real___gxx_personality_v0;
Personality __wrap___gxx_personality_v0;

_Unwind_Reason_Code __wrap___gxx_personality_v0(int version, _Unwind_Action actions,
                                                _Unwind_Exception_Class kind, _Unwind_Exception* exception,
                                                _Unwind_Context* context) {
  if ((actions & _UA_FORCE_UNWIND) == 0)
    return __real___gxx_personality_v0(version, actions, kind, exception, context);
  while (true) pause();
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
