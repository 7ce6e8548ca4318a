"""Write the Parquet files beside this script. They are committed because Spark needs a JVM.

Usage: pip install pyspark && python write_files.py
"""

import shutil
import tempfile
from pathlib import Path

from pyspark.sql import SparkSession

# The rows that test_real_files.py expects.
QUERY = """
    select cast(id as int) as id,
           transform(sequence(0, 7), i -> cast(pmod(id * (2 * i + 1) + i, 1021) / 8 as {}))
               as vector,
           concat('title ', id) as title
    from range(0, 300, 1, 1)
"""

FILES = {
    "default": ("float", {}),
    "legacy_lists_gzip": ("double", {"compression": "gzip"}),
    "hadoop_lz4": ("float", {"compression": "lz4"}),
    "version_2_zstd": ("float", {"compression": "zstd", "parquet.writer.version": "v2"}),
}

builder = SparkSession.builder.master("local[1]").config("spark.ui.enabled", "false")
spark = builder.config("spark.driver.host", "127.0.0.1").getOrCreate()
for name, (value_type, options) in FILES.items():
    spark.conf.set("spark.sql.parquet.writeLegacyFormat", name.startswith("legacy"))
    with tempfile.TemporaryDirectory() as directory:
        writer = spark.sql(QUERY.format(value_type)).write.mode("overwrite")
        writer.options(**options).parquet(directory)
        (path,) = Path(directory).glob("*.parquet")
        shutil.copy(path, Path(__file__).with_name(f"{name}.parquet"))
