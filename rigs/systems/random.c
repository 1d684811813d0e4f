// Wine 8 lacks bcryptprimitives.dll, from which Rust's standard library takes random numbers. Only this rig uses it.
#include <windows.h>

BOOLEAN NTAPI SystemFunction036(PVOID, ULONG);

__declspec(dllexport) BOOL WINAPI ProcessPrng(PBYTE bytes, SIZE_T len) { return SystemFunction036(bytes, len); }
