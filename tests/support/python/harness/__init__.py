"""The harness of the regression scripts. run-isolated puts it on PYTHONPATH.

A script calls run_test() of one of the modules `*_cluster`, which extend cluster.Cluster with one
topology each, and exit through `verdict`. The other modules hold functions that any script can use.
"""
