# The third fixes of 66255f74
