#!/usr/bin/env python3
"""Under `poolfs run`, a program must get the version of each libc function that it was linked with.

Version GLIBC_2.2.5 of timer_create() stores an int instead of a pointer, and that of realpath()
refuses a null buffer. In the control, the program runs without `poolfs run` both times.
"""
import subprocess
import tempfile

from harness.listener_cluster import run_test

SOURCE = r"""
#include <stdio.h>
#define IMPORT(type, name, symbol) type name(); __asm__(".symver " #name ", " symbol)
IMPORT(char*, old_realpath, "realpath@GLIBC_2.2.5");
IMPORT(char*, new_realpath, "realpath@GLIBC_2.3");
IMPORT(int, old_timer_create, "timer_create@GLIBC_2.2.5");
IMPORT(int, old_timer_delete, "timer_delete@GLIBC_2.2.5");
IMPORT(int, new_timer_create, "timer_create@GLIBC_2.3.3");
int main(void) {
  int old_timer[2] = {-1, -1}, new_timer[2] = {-1, -1};
  printf("realpath: %d %d, ", old_realpath("/", NULL) != NULL, new_realpath("/", NULL) != NULL);
  old_timer_create(0, NULL, old_timer);
  new_timer_create(0, NULL, new_timer);
  printf("timers: %d %d %d", old_timer[1], new_timer[1], old_timer_delete(old_timer[0]));
}
"""


def call_old_versions(binary, is_control):
    with tempfile.TemporaryDirectory() as directory:
        program = f"{directory}/program"
        subprocess.run(["cc", "-xc", "-", "-o", program], input=SOURCE, text=True, check=True)
        expected, actual = (
            subprocess.check_output([*prefix, program], text=True, timeout=60)
            for prefix in ([], [] if is_control else [binary, "run", "--"])
        )
    return [] if actual == expected else [f"the program prints '{actual}' instead of '{expected}'"]


run_test(call_old_versions)
