"""A job that has gone out of scope frees its input, although its own callbacks name it."""

import gc
import weakref

import numpy as np
import pytest

import blockwork as bw

STEPS = {
    "merge": lambda job: job.merge(lambda cells: job.grid.block_count, lambda a, b: job and a + b),
    "merge_arrays": lambda job: job.merge_arrays(1, float, lambda cells: job and np.full(1, 2.),
                                                 lambda a, b: job and a + b, lambda merged: job and merged[0]),
    "quantile": lambda job: job.quantile(lambda cells: job and 4 * cells, 0.5),
}


@pytest.mark.parametrize("step", STEPS)
def test_a_job_that_its_callbacks_name_frees_its_input_and_its_result_outlives_it(run, step):
    def analyse():
        cells, job = np.ones(4), bw.Job(cells=4, blocks=2, ghost=1)
        job.load(lambda block: job.grid and cells)
        with job.when(lambda now: job.grid.block_count):
            job.swap_ghosts(lambda state: job and state)
        answer = STEPS[step](job)
        return weakref.ref(cells), run(job, machines=1, processes=1), answer

    cells, result, answer = analyse()
    gc.collect()
    assert cells() is None and result.get(answer) == 4
