"""Runs the shell script of this name in the rehearsal's containers.

Needs: the containers of deploy/rehearsal.
"""

from _containers import run_beside

run_beside(__file__)
