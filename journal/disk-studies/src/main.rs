//! Offline comparisons on real disk images. Traces come from `record.sh`, as `TRACE_DIR/IMAGE.csv`.

mod around;
mod hot;
mod image;
mod sizes;

fn main() {
    let args: Vec<String> = std::env::args().collect();
    let (images, traces) = (args[2].as_str(), args[3].as_str());
    match args[1].as_str() {
        "sizes" => sizes::run(images, traces),
        "around" => around::run(images, traces),
        "hot" => hot::run(images, traces),
        other => panic!("no study is called {other}"),
    }
}
